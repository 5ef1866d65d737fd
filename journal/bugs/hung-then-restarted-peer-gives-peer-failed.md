# A peer that hangs, and is restarted without a card, gives `peer_failed`

**Status:** open. It came with [the fix for a moved card](port-id-moves-with-the-card.md).

**Found by** independent testing of the fixes to how a peer is recognised.

**How it showed.** A peer hung for 0.4 s and was restarted with one card gone. Waiting work gave `peer_failed` after 2 s, in place of `peer_restarted`. The reset succeeded.

**Cause.** That lane connected and said nothing during the hang, which counts as a sign of life for the whole silence.

**Why it stays.** The sign could be dropped when a later dial does not connect. That was not tried, since [a paused peer whose backlog fills](paused-peer-is-taken-for-dead.md) looks the same, and a late write is worse than the wrong error.

**Test.** tests/known/hung-then-restarted-peer-gives-peer-failed is expected to fail.
