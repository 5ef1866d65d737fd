# After one pause of its receiver, an inbox gave its slots only to blocks that had been cancelled

**Status:** fixed.

**Found by** an independent model that tested the core under overload.

**How it showed.** 400 outboxes sent 120 blocks a second, and cancelled each after 0.5 s. After a pause of 2 s, none of 1,200 blocks arrived at the empty inbox.

**Cause.** A sender does not say that it has given up, and kept its place for a second. So the slots lay with the oldest such senders, while those behind them timed out in turn.

**Fix.** A waiter that holds no key, and is late to ask again by more than twice what it has been, is passed over. If it was only late, it comes back at the head. A word from the sender would not have covered one that closes, or runs 0.4.

**Test.** `Slots.DoNotWaitForSendersThatHaveStoppedAskingForThem` and `Slots.GoInTurnToADistantSenderThatIsAlwaysLateToAsk` in tests/inbox. In the tester's scene all 1,200 arrive.
