# An endpoint whose small put or atomic meets a slow page of the target fails after two seconds

**Status:** fixed. A `reset()` meanwhile still fails after two seconds if either end is of 0.3.0.

**Found by** the work on [slow pages](slow-page-fails-other-peers.md), and by independent testing of the first fix.

**How it showed.** The endpoint gets `peer_failed`, though its peer lives. The operation is applied when the page comes. The target's `snapshot()` waits until then. Other endpoints are unharmed.
After the first fix it still failed if the fabric was cut during the wait, though the fallback worked. So it did with no fault on one lane with a round trip of 150 ms, whose connection a rival overtook.

**Cause.** Small operations are applied under the session's lock, which the answer to a probe needs too. That lock is what keeps an atomic from being applied twice.

**Fix.** An origin that hears nothing dials again, and a welcome that calls its old connection busy already starts the two seconds again. Once one holder has had the lock for 250 ms, the target sends that welcome without the lock
(`Session::plead_busy`). The new connection never becomes a channel, and nothing that it sends is looked at, so the protocol's state is untouched.

At first only a rival was answered so, since an origin with no other connection on that lane would take the new one into use. Now a spare byte of the welcome says `put_off`: the origin hangs up in any case, and dials again after 150 ms.
Origins of earlier releases would ignore it, so they are not sent it, and are answered only if their hello names a connection to keep.

A welcome also completes a reset, and this put can still land. So at first only a hello that names the session was answered so, since its era has been welcomed before, and a reset failed.
Now its hello gets another value of `put_off`, which completes nothing and only starts the two seconds again. An origin asks for that by feature bit 0. It is also sent once the welcome has waited 250 ms for a large put's copy, which holds no lock.

`snapshot()` waited for the lock. Each session now keeps what it last gave, and gives that again once one holder has had the lock for 250 ms. So no counter falls, but that endpoint's may be behind.

**Not chosen.** To let go of the lock, as was tried [for a large put](large-put-fails-on-its-first-slow-page.md), would let other calls into the middle of a step.

**Cost.** Some ten handshakes a second on each lane while the page is awaited. A page that never comes is reported after 30 s, and not 2. One more byte of the welcome has a meaning, from wire version 7. A session that has been in a snapshot keeps a copy of its figures.

**Test.** In tests/faults/slow_page_test.cpp, `ASlowPage.OnlyDelaysAnEndpointWhoseSmallPutMeetsItOrWhoseLargePutBeginsInIt`, `ASlowPageUnderTheLock.OnlyDelaysAnEndpointThatLosesAllItsConnectionsMeanwhile` and `OrIsLeftWithItsFallback`,
which fail without the fix. `FailsNoPeerNotEvenOneWhoseResetItHoldsUp`, `InTheMiddleOfALargePutOnlyDelaysAReset` and `HoldsUpNoSnapshotAndTakesNothingFromItsCounts` cover resets and snapshots.
`Silence.AndByOneThatPutsOffAReset…` in tests/protocol/peer_clock_test.cpp has the 30 s.
