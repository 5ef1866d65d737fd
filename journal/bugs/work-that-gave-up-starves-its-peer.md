# An overloaded node starved a live peer for which earlier work had failed or been given up

**Status:** fixed.

**Found by** an independent model that tested overload and scale.

**How it showed.** A node kept 64 first contacts out to 16 ranks behind a link of 1,500 packets a second. A seventeenth rank was killed while 3,000 contacts waited for it, and restarted.
Its next block was held until the load ended, 28 s later, while 6,000 later blocks passed it. Cancelling the 3,000 did the same, and so did a program that gave up on each block after 2 s.

**Cause.** Each waiter took its peer's next round number, and did not give that back if it left without a turn.

**Fix.** The line has no numbers. It is a ring of queues, one for each of the 256 hashes of a peer, and a queue keeps its place while anybody waits in it.

**Cost.** 18 KiB more for each node. As before, peers with the same hash share their turns.

**Not taken.** Giving a newcomer the round after its peer's last waiter. If the oldest give up while more arrive, those numbers still run away.
A queue for each peer, with no hash, cost each endpoint 16 bytes, and an idle peer's memory is at its bound.

**Test.** `ANode.DoesNotHoldItAgainstAPeerThatEarlierWorkForItLeftWithoutATurn` and `ANode.LetsTheNextForAPeerKeepItsTurnIfTheFirstGivesUp` in tests/protocol/admission_test.cpp.
