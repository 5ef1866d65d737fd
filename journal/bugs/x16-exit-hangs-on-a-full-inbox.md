# An exit hung on a full inbox

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** It was still exiting after 65 s.

**Cause.** Held work runs no deadline.

**Fix.** `_work.end` cancels and logs work that stays held for 30 s.

**Test.** In confirmed_work_test.py.
