# Two nodes whose whole names began with one private address were made one peer

**Status:** fixed.

**Found by** independent testing of [the fix for two nodes that are told alike](fabric-two-nodes-told-alike-are-merged.md).

**How it showed.** Two hosts had the same address on a private bridge, as their nodes' first lane, and were inserted by what `fi_getname` gave. With no fault, a third of all
operations failed, and fenced flags were applied over failed blocks.

**Cause.** An address with a known peer's first lane was joined to it without asking, so their incarnations were never compared.

**Fix.** Every address with a lane that the node has not told of asks for itself. Meanwhile it [resembles](fabric-add-passes-failed-write-by-new-name.md) the peer that has its first lane.
If the answer is another node's, that peer is most likely from before a restart, and must ask again too. If it is still there, the lane is known to be private, and no longer counts as a name.
The same mistake let one node's answer end the doubt over another's failed write. That now takes the same incarnation, or nested lanes.

**Cost.** A round trip for an address from before a restart, whose first operation can no longer go by the lanes of the new one. An endpoint with work in doubt is kept, idle, if its peer restarts with other lanes.
Until a lane is known to be private, such a new address repeats its question until that peer's outstanding operations have ended, and fails if they do. And if one of the nodes dies, each further try of it [fails the other](fabric-one-lane-neighbour-stays-merged.md).

These rules have since given way to [one invariant](fabric-add-passes-block-by-later-lane-after-restart.md).

**Test.** `PrivateFirstLane.*` in tests/libfabric/recovery_test.cpp, which fail without the fix. `Recovery.AWriteThatFailsByAnOldAddressWithTheSameFirstLaneStopsASignal` and
`.ASignalByANewNameDoesNotPassAWriteThatIsOutstandingByTheOldOne` keep what the joining gave.
