# A NIXL program with work for a dead peer ignored Ctrl-C for the whole deadline

**Status:** fixed. The fix that gave a silent peer the deadline at the exit caused it, and no release had it.

**Found by** an independent model that tested the fixes to the engines.

**How it showed.** With `STILE_NIXL_DEADLINE_S=30` and a notification or a `READ` for a dead peer, `close()` and the exit took 30 s under a signal each second.

**Cause.** The whole wait was one call with the GIL released, so no handler ran.

**Fix.** The waits of `Backend` and `Messenger` ask their caller every 50 ms whether to go on, and Python runs its handlers then. If one raises, what is left is given up and logged, the call finishes in order, and then it raises. The same scene takes 2 to 3 s, with the first signal at 1 s.
An exit that has been interrupted closes its other agents with no wait, so one signal is enough for any number.

To wait in steps from Python was not built. `close()` waits after it has revoked the memory and before it closes the transfers, so it would have needed a half-closed state.

**Cost.** An interrupted exit no longer gives other agents' notifications two seconds. They are logged as lost.
Two waits still run no handler: that for metadata, until none has moved for two seconds, and [that until a cancelled `WRITE` cannot land](slow-page-holds-ctrl-c-and-close.md).

**Test.** `test_one_signal_ends_the_wait_for_a_silent_peer_and_the_loss_is_logged` in bindings/python/tests/nixl_notifications_test.py.
