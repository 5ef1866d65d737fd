# Rests could use up the 30 s in which work has to move

**Status:** fixed.

**Found by** reading the code, to see whether a [rest](../../docs/internals/protocol.md#a-crowded-link) could ever fail a living peer.

**How it showed.** Only on the protocol's own clock. In a crowd whose rest is 8 s, a piece that was lost with its connection waited for a whole rest before each new try. Four such losses would give `peer_failed`.

**Cause.** A lane earned a rest for a piece whether or not it arrived.

**Fix.** Once the endpoint's work has waited for 15 s, its oldest piece waits for no rest. At first none did, which [overloaded a crowd](uneven-crowd-fails-more-at-30s.md). A bound of 8 s was tried first, but the largest crowds meet that with no loss at all.

**Cost.** Such an endpoint takes more than its share until that work has moved.

**Test.** `Resting.APieceThatIsLostAgainAndAgainStopsRestingInTime` in tests/protocol/crowd_test.cpp, which fails without the fix.
