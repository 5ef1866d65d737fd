# Behind a full link, a dead process among many that wait is reported late

**Status:** open. It can be traded for wrong verdicts, and not cured.

**Found by** the design of [the watch](../the-new-search.md#the-limit), in simulation.

**How it shows.** A node has held work for P peers behind a queue, and one of them dies while its machine goes on answering. The verdict is late by up to 6 P divided by the packets a second that the node gets through.
At five times a link of 2,000 packets a second, the latest took 2.14 to 2.26 s with 2 nodes and 8 peers, and 3.3 s with 16 of each. With 64 of 224 peers stopped at once it took 3.0 s.
A whole machine is reported on time, once anything has been asked of it. Without datagrams a dead process is found in its turn, and then takes up to 10 s.

**Cause.** To tell a death from an outage of just under two seconds, each peer has to be asked about eight times a second. The link has no room for that.

**What was tried.** Asking that often leaves 3% of the link to work. Counting from the last sign is punctual, but fails work in an outage of 0.7 s.

**Test.** `HeldWorkForManyPeers.KnownIssueFailsLateIfItDoesNot`.
