# A lookup by a successor's own address was answered by its predecessor

**Status:** fixed. It came with [another fix](lookup-fails-for-good-after-restart-with-a-lane-down.md), and was never released.

**Found by** an independent model that tested the changes to the protocol.

**How it showed.** A node had an idle endpoint to a process whose fabric addresses a standby then took. `lookup` by the standby's address returned the old process's handle, with no error.
After a restart with one lane dark, it gave `peer_restarted` for the living process.

**Cause.** Any other process that an endpoint with the same lanes worked with was taken for the successor of the one named. Addresses compare equal whatever their incarnations.

**Fix.** Only an endpoint that was opened to the named process can have gone on from it. An address that names no process is left as it is.

**Test.** `APeerThatRestarts.IsLookedUpByItsOwnAddressThoughAnIdleEndpointKnowsOnlyItsPredecessor` in tests/node, which fails without the fix.
