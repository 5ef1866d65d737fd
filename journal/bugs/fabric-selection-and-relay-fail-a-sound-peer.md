# A selection of lanes and a relay were joined into an address that their node refused

**Status:** fixed, since [an index stands for one process](../an-index-is-a-process.md). `Model.ARelayThatIsDownFailsNoSelectionThatLacksTheFirstLane` shows it. The rest of this entry is from before that.

**Found by** independent testing of the libfabric provider.

**How it showed.** A node was used by three of its lanes, not beginning with its first, and then by a relay on its fallback's subnet. With no fault, writes by both gave `FI_EHOSTUNREACH`.

**Cause.** The two became one peer, with the relay as its last lane. A node knows an address that has a relay in it only by its own first lane, or once the relay has answered, and this one was never dialled.

**Fix.** Such an address now begins with the node's first lane if it has that and it is not [seen to be private](fabric-private-first-lane-is-put-first.md), and otherwise with the relay (`anchor`).

**What is left.** Without the first lane, the relay must answer anew whenever an address brings more lanes. If it is down then, the peer fails until `fi_enable`.
Adding the first lane cured that in the model, and was undone: it may be a private one, which the selection leaves out because it leads to another node.

**Test.** `Model.ASelectionInAnyOrderStillWorksOnceItHasBeenJoinedWithARelay` and `.ARelayComesFirstBesideASelectionThatLacksTheNodesFirstLane` in tests/fabric_model, which fail without the fix.
`Model.KnownIssueARelayThatIsDownFailsSelectionsThatLackTheFirstLane` is expected to fail. Real nodes show the same in most runs, but not in all.
