# Senders that are killed while busy keep their shares of an inbox

**Status:** open. It costs only time.

**Found by** an independent model that tested transfers and inboxes.

**How it shows.** After a process with 40 busy outboxes was killed, a lone sender 2 ms away had 2 of 64 slots, and sent 606 blocks a second in place of 5,910. 0.3.0 does so too.

**Cause.** A dead stream's demand still shrinks the share. Slots are taken back only for a sender that has less than its share, so nothing changes until living senders use up the free ones.

**Fix.** None was tried. To look for silent holders whenever a sender wants more than its share should cure it. But that also revokes slots from living senders that a full link has paced, which [can stop an inbox altogether](one-slow-sender-keeps-dead-senders-slots.md). It must first be run with hundreds of senders on such a link.

**Test.** `Slots.KnownIssueDeadSendersKeepTheirShares` in tests/inbox/slot_table_test.cpp passes only while it sees the bug.
