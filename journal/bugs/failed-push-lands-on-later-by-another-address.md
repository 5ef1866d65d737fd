# A failed push landed on a later confirmed one, if the two named the peer differently

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** Behind full queues, a push by `host:port` gave `peer_failed`. A push of other bytes to that page, by the whole address, succeeded. The first then replaced it, in 5 of 5 runs.

**Cause.** Each address has its own feeder and endpoint, and only an endpoint's own reset shut out its failed writes. A late card gives a process a second address too, and a second `Transfers` had the same hole.

**Fix.** The node keeps [failed writes by process](../writes-in-doubt-belong-to-the-process.md). Before another feeder gives that process a push, a pull or a notification, they become a debt, which its next hello collects.
An outbox needed nothing: it writes only into slots that the inbox revokes before it uses them again. Plain endpoints keep their rule, that `reset()` ends the doubt.

**Cost.** Each endpoint of the node to that process dials once more, and only if two addresses or two `Transfers` are in use. The same goes for closing `Transfers` with pushes under way. After an `abandon()`, pages by another address wait for its reset, for up to half a second. Otherwise a batch costs two more atomic loads.

**Test.** `AFailedPush` in tests/transfers/addresses_test.cpp.
