# A drain succeeded under accepted work, if its sender had hung up or begun to drain

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** In two scenes the drain exited 0, and six accepted blocks failed after the restart.

- A sender on the default lanes of another host heard nothing for 4 s, and gave its connections up.
- A sender had begun to drain itself, and the receiver's cable was out.

**Cause.** Two shortcuts took a missing connection for evidence. A sender that cannot be told, or came late, was done once it had hung up. But an origin resets a silent connection just as it does a finished one.
And a sender that had said farewell was skipped, though that means only that its drain has begun.

**Fix.** The first shortcut is now only for senders that have brought nothing but lookups and pings, which each session records. The second is only for those whose farewell said that their own work was over: that is one byte in the call's request, which 0.4.0 ignores.

**What failed.** At first every latecomer that had brought work was waited for. An independent model that tried to break that showed that a client which starts, gets a word and exits once a second then kept a drain from ever ending.
So the full wait is only for those that come while an earlier sender, or the node's own work, is still awaited. One that came after that was let go once it hung up, which [lost its work](polled-drain-forgets-a-latecomer.md).

**Considered.** An endpoint could say goodbye as it closes. That is one more packet for every short contact, and a killed process says nothing. TCP's count of unacknowledged bytes does not tell the two apart either, since an origin that closes at its last answer never acknowledges it.

**Cost.** After work from a sender that cannot be dialled, a drain lasts until that sender's sessions are forgotten, 40 to 50 s after it hung up. A peer of 0.4.0 that has drained and stopped adds two seconds, like any that has died.

**Test.** tests/scenes/drain-waits-for-a-sender-that-hangs-up; `AMuteSender.*`, `Maintenance.AndThoughEachBringsAGet` and `Maintenance.NorOneThatHasBegunToDrainWithWorkLeft` in tests/operations.
