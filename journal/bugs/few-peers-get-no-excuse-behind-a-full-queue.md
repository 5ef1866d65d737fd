# A node with few peers failed live ones at the onset of an overload

**Status:** fixed.

**Found by** the gate, and traced by an independent model that audited the tests.

**How it showed.** `CongestionRateTimed.FirstContactsAtTwiceALinksPackets...` failed one or two of 1,877 handoffs in 7 of 96 runs, 16 at once, always among those due two seconds into the overload.

**Cause.** A silence was put down to a full queue only once eight peers had been late and losses were frequent. The scene's nodes have six peers, and each sees few of the losses.

**Fix.** It is also excused if another process of that machine is answering late, and either work waits for admission or the kernel has timed a connect at 250 ms late: four such round trips and TCP's first retransmission use up the two seconds. This is a stopgap until the search is replaced. It extends to small nodes the wait of up to 10 s for a paused process behind a full queue.

| Tried, each in place of the last | Runs that failed a live peer |
|---|---|
| Nothing | 7 of 96, and 5 of 80 |
| A neighbour's own late answer for the eight peers, with a limit and frequent losses; and a sibling's handshake as the peer's word | 6 of 208. Most such nodes had counted no frequent losses, and had never heard that peer |
| A backlog in place of the limit and the losses, and a neighbour's connect as its answer | 2 of 216, both at nodes with no limit yet, behind delays of 360 to 410 ms |
| A backlog or any delay of 250 ms, and no rule for siblings | 0 of 208. But the history among late peers broke in 6 runs of 6: an answer that had waited out an outage of 600 ms passed for a deep queue, and paused peers were then not failed in 2.8 s |
| **A backlog or such a delay of a connect** | **0 of 208**, and that history held in 6 of 6 |

A wrong lead: with the fourth rule `ABusyLinkRecoversFromAPartition` failed 5 runs of 50, since its split of 3 s failed no work at all. [That is starvation](../tests-that-failed-by-chance.md#a-split-that-failed-nothing), and 0.4.0 does the same.

**Test.** `ASilentPeerOfAnOverloadedNode.IsExcusedAmongFewPeers...` and `ASilentPeerBehindALongQueue.IsExcusedAmongFewPeers...` in tests/protocol, and the scene itself, unchanged. `history.FirstContactsKeepTheirTwoSecondsAmongLatePeers` fails if the rule is too wide.
