# One slow sender let dead senders keep an inbox's slots

**Status:** fixed in part: in a crowd, one slow sender is still enough.

**Found by** an independent model that tested the agent and its inbox.

**How it showed.** Beside one sender on a slow path, four killed senders kept their slots for 7 s, where one is promised.

**Cause.** The fix for crowded inboxes took any one trickling sender as proof of a full link.

**Fix.** Among fewer than 16 holders, it takes two. Among more, one slow sender still delays the others by up to 16 s, since the table does not see senders' connections.
To ask for an eighth of the holders was tried. With 400 senders on a full link, one run of two then delivered nothing in a minute, which is the worse bug.

**Test.** `TricklingSenders`, whose second test shows what is left, in tests/inbox/slot_table_test.cpp.
