# An endpoint whose small put or atomic meets a slow page of the target fails after two seconds

**Status:** fixed in part: an endpoint that has no descriptor for a rival, or loses every connection meanwhile, still fails. And `snapshot()` still waits.

**Found by** the work on [slow pages](slow-page-fails-other-peers.md).

**How it showed.** The endpoint gets `peer_failed`, though its peer lives. The operation is applied when the page comes. The target's `snapshot()` waits until then. Other endpoints are unharmed.

**Cause.** Small operations are applied under the session's lock, which the answer to a probe needs too. That lock is what keeps an atomic from being applied twice.

**Fix.** An origin that hears nothing dials a rival, and a welcome that calls its old connection busy already starts the two seconds again. Once one holder has had the lock for 250 ms, the target sends that welcome without the lock
(`Session::plead_busy`). The rival never becomes a channel, and nothing that it sends is looked at, so the protocol's state is untouched. The wire is unchanged, and origins of both earlier releases wait too.

A welcome also completes a reset, and this put can still land. So only a hello that names the session is answered so: its era has been welcomed before.

**What is left.** A connection that has no other to keep would be taken into use, and its probes need the lock. Letting go of that, as was tried [for a large put](large-put-fails-on-its-first-slow-page.md), would let other calls into the middle of a step.

**Cost.** Some ten handshakes a second on each lane while the page is awaited. A page that never comes is reported after 30 s, and not 2.

**Test.** `ASlowPage.OnlyDelaysAnEndpointWhoseSmallPutMeetsItOrWhoseLargePutBeginsInIt` in tests/faults/slow_page_test.cpp, which fails without the fix. `FailsNoPeerButOneWhoseResetItHoldsUp` shows that no reset completes meanwhile.
`KnownIssueFailsAnEndpointThatLosesAllItsConnectionsMeanwhile` is expected to fail.
