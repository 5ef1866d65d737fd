# One search for a peer

**Problem.** Each endpoint judged its peer alone. One that had waited two seconds for a descriptor, a backlog or a full link failed a peer that was answering its siblings all the while.
What endpoints did share was in `src/node`, where the simulator never ran it.

## The decision

**The two seconds are the peer's.** An endpoint fails two seconds after the later of its own last answer and any sibling's last *proof*.

- A proof is the time at which something left that has since been answered: a probe, or work that was sent only once. The time of the answer would not do, since a kernel delivers bytes long after their process has stopped.
- It counts only if it is of the process that this endpoint wants, and came by a port that this endpoint dials.
- It does not count if every lane turns this endpoint away, since waiting would not help.

**On a ration, the speaker makes the whole search,** if all speakers together need at most a quarter of the spare descriptors. The others take each port's round trip from it.

What is shared is now `PeerSearch`, in `src/protocol/search`. The node and the simulator both use it through `Seeker`. The wire has not changed.

| Scene of tests/known | Before | After |
|---|---|---|
| 511 endpoints, 1,024 descriptors, a peer 600 ms away | All failed | None |
| 600 new endpoints of four nodes, on links of 10 Mbit/s | 72 failed | None |
| 180 trains of two nodes on such links, and outages of 1.5 s | 6 failed | None |

The other four scenes with 1,024 descriptors, and the two of a saturated thread, held both before and after, so they show no gain. The two rules were not measured apart.
All these scenes stay in tests/known until they have been run often enough, on a busy machine, to be required.

## The simulator

In `throng` weather, 32 to 96 endpoints share a search, and as few as half a descriptor each. In `crush` they share a thread too. The first few thousand seeds found
[dials without end](bugs/rationed-dials-make-way-without-end.md) and [overtime for old news](bugs/old-news-earns-overtime.md), both older than this change. [A few still fail](bugs/throng-misses-a-sound-lane.md).

Its descriptors are a model of `ConnectionCap`, with which it shares only the sum that sets the ration. It does not pass one endpoint's failure on to the rest, as `Herald` does, and its target never says that it lags.

## What it costs

- An endpoint that cannot get through where its siblings do [fails after 30 s](bugs/x19-lagging-endpoint-fails-after-30-s.md). That was so only on a lagging thread.
- 64 bytes for each peer, and a lock at most once in 5 ms of traffic.
- With descriptors enough, nothing changes in the first 100 ms of a wait, so failovers and cold trains dial as before.

## What was not done

The plan was for the others not to dial at all while the speaker searches, and so to delete the glances of `ration.cpp`, `saturated.cpp` and `Herald`. That was [tried later](a-cache-of-connections.md).
Glances would be needed anyway by an endpoint that is alone with its peer, on a node that has hundreds of such peers. Nothing here helps those, nor hundreds of senders that each have a node of their own.

Nor can any search help [a first contact by one dead port](bugs/k27-endpoint-given-a-dead-lane.md): the node knows no other port to try.
