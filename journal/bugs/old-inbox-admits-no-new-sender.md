# After 16,384 outboxes had come and gone, one busy sender kept new ones out

**Status:** fixed in part: the fix lets one process push out a sender whose outage has lasted over ten minutes, and eight push out any.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A newcomer's first block was `held` for as long as another process kept two outboxes busy.

**Cause.** [An earlier fix](x33-inbox-forgets-a-sender-in-an-outage.md) made room only at the cost of the process with most streams. In time that is a living one, whose streams are never quiet.

**Fix.** A stream that has been silent for ten minutes goes first. Then comes the largest process's oldest, if it is quiet and that process has over an eighth of the table. Then comes the quiet one that has been silent for longest, unless the largest has over half of the table.

An independent model that tried to break this found that, without the eighth, the latest sender was forgotten in a cut of 3 s for having one stream more than the dead. It also showed the cost: in a cut of 615 s, 4 of 8 senders got `peer_restarted`. A dead sender looks the same.

**Test.** `AFullTable` in tests/inbox/slot_table_test.cpp.
