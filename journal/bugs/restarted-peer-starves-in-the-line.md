# An overloaded node starves a live peer for which earlier work failed or was given up

**Status:** open.

**Found by** an independent model that tested overload.

**How it shows.** One node keeps 64 first contacts out to 16 ranks behind a link of 1,500 packets a second. A seventeenth rank is killed while 3,000 first contacts wait for it, and restarts. The next block for it is held until the load ends, 28 s later, while about 6,000 later blocks for its neighbours pass it.
On ea3e00eb that was so in 3 of 3 runs, and in neither of 2 controls. It needs no death: closing the 3,000 endpoints did the same. And under a program that gave up on each block after 2 s, the busiest peer got nothing at all. d1fd20d7 has no admission, and does not have it.

On dc566761 the block took 28.3 s, and 5,901 passed it.

**Cause.** In src/protocol/admission/line.hpp each waiter takes its peer's next round, and `leave` does not give that back. So 3,000 waiters that left without a turn put their peer 3,000 rounds behind, which here is nearly four minutes. That is forgiven only when the whole line is empty, which under overload it never is.
By reading, a peer that shares one of the 256 entries with such a peer waits as long.

**What would cure it.** Count the waiters of each entry, and give a newcomer the round after its peer's last one that still waits. Or keep a ring of peers, each with its own queue.

**Test.** tests/known/restarted-peer-starves-in-the-line, which is expected to fail. It did not show in a run that shared its six cores with eight other scenes.
