# One small put from a slow page stopped the sweep for descriptors, and other endpoints then failed

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** The source of an 8-byte put took 6 s to fault in. The node went on opening endpoints, and the 278th failed for want of a descriptor, though hundreds of connections were idle.
At a target, a doorbell in a slow page failed new peers of other regions.

**Cause.** A small put is read under its endpoint's lock, and the sweep waited for each endpoint's lock in turn.
A revocation, and an atomic by an overlapping region, rang the doorbell under the lock of the node's region table.

**Fix.** The sweep waits 20 ms, once, and then passes over that endpoint (`Mutex::lock_unless_stuck`). Doorbells are rung after the table's lock, under a pin, so `revoke()` still waits for them.

**Cost.** At first, if more than 64 listening regions held one word, the rest were [still rung under the lock](slow-doorbell-among-many-fails-other-peers.md).

**Test.** `ASlowPage.ThatIsTheSourceOfASmallPutDoesNotKeepIdleConnectionsOpen` and `ASlowDoorbell.*` in tests/faults/slow_page_test.cpp, which fail without the fix.
