# Separate rails that are routed only by source address are crossed if the ends differ

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** If the ends prefer different cards, only one prefers any, or one lacks an early card, some or all of the fabric's lanes are down from the start. Work takes the others or the fallback, and fails if there is none.

**Cause.** Neither a subnet nor the main table says which card leads to which lane, so kind and order decide.

**Fix.** None yet. Pairing by place in the list, whatever the kinds, would serve these rails. But they look just like a fabric where every card reaches every other, and there it would send a rank's bytes by cards that it does not prefer. A cure must try other ports for a lane that never answers. A route for each rail in the main table avoids it. Until then, a spare may or may not fall on the right rail when a card is down: of 7,776 layouts, 0.3.0 has that luck in 12 where we do not.

**Test.** `PairingKnownIssue` in tests/ports/pairing_layouts_test.cpp passes only while it sees the bug.
