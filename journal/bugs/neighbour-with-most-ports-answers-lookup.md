# A neighbour that had most of a restarted peer's ports answered its lookups

**Status:** fixed.

**Found by** an independent model that read the changed tests.

**How it showed.** The peer had restarted on its first port, and a neighbour had the other two. The neighbour answered 9 to 24 of 100 lookups by the old address.

**Cause.** [A rule for peers that lose their first port](x26-reset-fails-without-first-port.md). An expected failure had stopped failing with it, which was at first taken for a gain.

**Fix.** The rule is undone.

**Test.** `APeerThatRestarts.IsNotAnsweredForByANeighbourThatHasMostOfItsPorts` in tests/node.
