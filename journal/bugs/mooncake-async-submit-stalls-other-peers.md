# Asynchronous Mooncake calls blocked on a lost peer, so loads from all others stalled

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors.

**How it showed.** One peer lost its card. Each `batch_transfer_async_read` to it took 2 s, and LMCache submits every load from one thread. A load from a sound peer took 18 s.

**Cause.** A call that submits waited for the round trip that learns the peer's keys.

**Fix.** That procedure is now a generator. The caller takes its steps for at most 0.1 s, and for no time if the peer has been slow since it last answered. It then gets its id, and one thread takes the remaining steps of all such transfers side by side. They are listed with their local buffers from the call on, so unregistering, dropping and exiting treat them as any other. A bad remote address may now show in the status, and not as an id of 0.

| Considered | Why not |
|---|---|
| Never wait at all | Every transfer would need the interpreter's lock on a second thread, up to 5 ms behind a caller that polls |
| A thread for each transfer | Unbounded |
| A queue for each peer | Its head's 30 s add to the others', and hold up transfers to a successor |

**Test.** bindings/python/tests/mooncake_deferred_test.py. The older tests submit as before: their fixture lifts the 0.1 s, so that a busy machine does not change their course.
