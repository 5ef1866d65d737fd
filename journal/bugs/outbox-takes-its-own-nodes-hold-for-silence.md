# An outbox that had once failed took its own node's hold for the peer's silence

**Status:** fixed, as far as is known. [A later check](../checking-release-0.4.md#the-last-pass) had three such failures after the first fix, which were not traced, and it has not been repeated.

**Found by** an independent model that tested the core under load and faults.

**How it showed.** An outage failed one block of an outbox, rightly. Ten seconds after it had healed, the sender was overloaded, and held first contacts. The outbox's next block gave `peer_failed` after exactly 2 s, while a new outbox to the same peer waited its turn and succeeded.
On ea3e00eb that was so for all 20 blocks of 5 runs, and in neither of 2 controls. d1fd20d7 does not have it.

**Cause.** After a failure the outbox must reset, and its next block began an outage at once, by the outbox's own clock (src/handoff/inbox/block_sender.cpp). The reset is a first contact, so admission held it. Nobody had asked the peer, but that time counted as its silence.

**Fix.** Since a6a8c082, `Recovery::count` counts the time for which a reset is held only if that reset then fails. On dc566761 the blocks waited 11 s behind 300 held endpoints, and succeeded.

A reset that was slow, and not held, still counted. Now time counts only while the peer's watch has no sign of it, held or not. A reset that waits for long and then fails still has all that time counted, but by then the peer has been silent for two seconds.

**Test.** `AScriptedOutbox.CountsTheTimeForWhichItsResetWaitsForALivingPeerOnlyIfThatThenFails` and `CountsWhatTheWatchCallsSilenceThoughItsResetIsHeld` in tests/inbox. The scene is tests/scenes/outbox-outlasts-its-own-nodes-hold, which fails on ea3e00eb. In most of its runs the node holds nothing, and it is not judged.
