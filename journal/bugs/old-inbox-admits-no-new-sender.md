# After 16,384 outboxes had come and gone, one busy sender kept new ones out

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A newcomer's first block was `held` for as long as another process kept two outboxes busy.

**Cause.** [An earlier fix](x33-inbox-forgets-a-sender-in-an-outage.md) made room only at the cost of the process with most streams. In time that is a living one, whose streams are never quiet.

**Fix.** A stream that has been silent for ten minutes goes first. Then comes the largest process's oldest, if it is quiet. Then comes the quiet one that has been silent for longest, unless the largest has over half of the table.

**Test.** `AFullTable` in tests/inbox/slot_table_test.cpp.
