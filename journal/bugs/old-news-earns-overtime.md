# A dial that had waited for a descriptor put off the failure of a dead peer

**Status:** fixed.

**Found by** the simulator, once its endpoints [shared a peer](../one-search-for-a-peer.md). It has not been seen on sockets.

**How it showed.** In 12 of 5,000 seeds `peer_failed` was overdue, though the peer had spoken to nobody for over a second.

**Cause.** Overtime was counted from when the dial left, on the strength of a sibling's handshake however old.

**Fix.** It counts from that handshake. If the sibling was answered, that now puts off the deadline by itself.

**Test.** `InACrowd.AnEndpointGetsNoOvertimeForNewsThatWasOldWhenItsDialLeft` in tests/protocol/recovery_test.cpp.
