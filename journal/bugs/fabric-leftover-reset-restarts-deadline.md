# Each further endpoint that wrote to a dead, reinserted peer put off the failure of all the others

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** Six endpoints wrote to such a peer, 1.5 s apart. They failed after 9.5, 8.0, 6.5, 5.0, 3.5 and 2.0 s.

**Cause.** All waited for one reset of [the old endpoint](fabric-reinserted-peer-old-write-lands.md), and each newcomer began it again.
By reading, the reverse was possible too: a `Peer` that one leftover had failed still waited for a second, whose failure could
then end its next operation early.

**Fix.** A `Peer` that is held up first asks the node for its address, through its own endpoint. That changes nothing, so it need not wait, and it
fails just when the operation would have. Only after an answer is the old endpoint reset. A `Peer` leaves every
leftover's list as soon as its operation is held no longer.

**Cost.** One round trip more before the first operation after such a reinsertion.

**Test.** `RecoveryTimed.EachEndpointWaitsItsOwnTwoSecondsForAPeerThatWasInsertedAgain` in tests/libfabric/recovery_test.cpp, which
fails without the fix. It has two leftovers and a lower bound too, but the early failure was never seen.
