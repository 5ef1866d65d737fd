# An endpoint whose small put or atomic meets a slow page of the target fails after two seconds

**Status:** open.

**Found by** the work on [slow pages](slow-page-fails-other-peers.md).

**How it showed.** The endpoint gets `peer_failed`, though its peer lives. The operation is applied when the page comes. The target's `snapshot()` waits until then. Other endpoints are unharmed.

**Cause.** Small operations are applied under the session's lock, which the answer to a probe needs too. That lock is what keeps an atomic from being applied twice.

**Fix.** None has been built. Letting go of the lock, as [for a large put](large-put-fails-on-its-first-slow-page.md), would cost that for every small operation. The other way is to answer probes without the lock.

**Test.** `ASlowPage.KnownIssueFailsTheEndpointWhoseSmallPutMeetsIt` in tests/faults/slow_page_test.cpp, which is expected to fail.
