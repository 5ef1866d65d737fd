# One slow sender let dead senders keep an inbox's slots

**Status:** fixed.

**Found by** an independent model that tested the agent and its inbox.

**How it showed.** Beside one sender on a slow path, four killed senders kept their slots for 7 s, where one is promised.

**Cause.** The fix for crowded inboxes took any one trickling sender as proof of a full link.

**Fix.** It takes an eighth of the slots' holders, and two at least. So many on slow paths of their own still pass for a full link: the table does not see senders' connections. On a full link with 400 senders, 236 of 301 MiB then arrived, against 282 of 362 before.

**Test.** `Slots.OfASilentSenderAreKeptLonger…` in tests/inbox/slot_table_test.cpp.
