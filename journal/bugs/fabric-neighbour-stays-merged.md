# A neighbour that had taken a peer's old port stayed one peer with it

**Status:** fixed.

**Found by** reading [an earlier fix](fabric-third-spelling-skips-fence.md).

**How it showed.** A peer was used by its whole name and by one lane. It restarted without that lane, and a neighbour took the port.
Operations by the two indices then failed, however often `fi_enable` was called, until both were removed.

**Cause.** A `Peer` kept its spellings and its indices for as long as it lived.

**Fix.** The first operation after `fi_enable` lets go of the other indices, and each [finds its node again](fabric-two-spellings-skip-fence.md).
The endpoint goes on if that operation is by the address that it has. Otherwise it becomes a leftover, or [a spare](fabric-enable-forgets-learnt-lanes.md).

**Cost.** One round trip after each failure.

**Test.** `Recovery.ANeighbourThatHasTakenAPortIsAnotherPeerAfterAFailure` in tests/libfabric/recovery_test.cpp, which fails without the fix.
