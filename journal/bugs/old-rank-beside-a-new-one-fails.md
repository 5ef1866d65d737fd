# Behind a queue, a living peer that answers no datagram fails with two sound lanes

**Status:** fixed in part: not if the queue is seen to lose packets. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** A queue of 50 ms lost nothing, and one fabric lane and the fallback were cut. First contacts with a process of 0.4.0 failed if anything on its host had ever answered a datagram. So did those with a new one whose UDP was open only on the dead lane.

**Cause.** Such a machine's peers got one dial in two seconds and no last call, since datagrams were taken to stand in for them.

**Fix.** They get the last call, unless a dial has connected in that silence, the peer has failed already, or the queue is seen to lose packets. Those contacts succeed, after 2 s.

**What failed.** A last call even after a dial had connected. With 64 stopped peers the living got 0.51 of the link, against 0.62.

**Test.** `AFirstContactBehindAQueue.HasALastCallThoughItsMachineAnswersOthers`.
