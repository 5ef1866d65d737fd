# Two nodes of the last release that list one private lane first are one libfabric peer

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** With no fault, an upgraded origin wrote to two nodes of wire version 5 whose names, given to
`fi_av_insert`, began with the same private address. In each of three runs of 4 s, over 12,000 sound operations failed,
and fenced flags stood over failed or torn blocks. With different private addresses, upgraded targets or an origin of
the last release, none did.

**Cause.** By reading: an old node tells no incarnation, so `NodeName::is_apart_from` is false. `PeerTable::find_all`
then goes by the first lane alone, and `introduce` merges the two, though both have answered with lanes that are not
nested.

It came with the fixes to how the provider joins peers, from 299f66d on: an origin of a585486 is sound, and 083a30c has
the bug. The commit has not been singled out. [The fix for newer
nodes](fabric-whole-names-with-one-private-lane-are-one-peer.md) does not reach it.

**Fix.** Nodes that tell no incarnation are joined only if one has every lane of the other. If they merely share a lane, they are two
`Peer`s, and [the invariant](fabric-add-passes-block-by-later-lane-after-restart.md) orders them, since they might be one node that was renumbered.

**Cost.** A fence on either waited for earlier work on both, and was cancelled if that failed. That ended when old nodes came to be [known by their handshakes](fabric-old-peer-relayed-write-lands-late.md).

**Test.** `Model.WithNoFaultNothingFailsHoweverTheNodesAreSpelt` in tests/fabric_model has such nodes, and fails without the fix. The
case that showed it was run again with the old release's targets: no operation failed.
