# A transfer adds up separate outages, and fails though it was making progress

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A push of 2 MiB, with a notification and a deadline of 5 s, goes at 4 Mbit/s. The receiver is paused for 3.2 s, runs for 3 s, and is paused for 3.2 s again. `peer_failed`. 4 runs of 4.

**Cause.** A job's `silence` is cleared only when a whole batch or call completes. Acknowledged pieces do not count, so the second outage is added to the first. The outbox has the same mistake, in inbox/block_sender.cpp:224.

**Fix.** `Recovery` counts acknowledged payload as progress, so a later outage begins with the whole deadline. See [the design](../one-recovery.md).

**Test.** `DoesNotAddUpOutagesBetweenWhichPiecesHaveLanded` in tests/transfers/recovery_test.cpp.
