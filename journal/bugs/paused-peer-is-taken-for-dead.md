# A paused peer whose card has moved is taken for dead

**Status:** fixed in part: not once its backlogs are full, or if its other lanes are relayed.

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer was stopped with a swap under way, and its first card went to a machine of the same name. A reset gave `ok` there, and the swap then landed at the peer. It took any one of: the only other lane was an unused fallback; the first lane was relayed; 256 other endpoints were retrying.

**Cause.** [The sign of a stopped process](port-id-moves-with-the-card.md) is a lane that connects and says nothing. It counted only on lanes that had been used, and not at all for a relayed newcomer. And a full backlog connects nothing.

**Fix.** One welcome says which lanes are direct, used or not (`PeerLanes::direct_lanes_of`). A relayed newcomer is judged as any other.

**Cost.** A relayed peer that restarts with a write in doubt and a dark lane is taken after half a second.

**What is left.** With full backlogs the peer looks cut off, as does one that has rebooted with that card alone, which must be taken. No fix was tried. Remembering that a lane was once mute would not help an endpoint that first dials later.

**Test.** `MovedCardTimed.NorIf*` in tests/ports/identity_test.cpp fail without the fix. tests/known/full-backlogs-hide-a-paused-peer is expected to fail: it judges the reset, since the swap does not always land.
