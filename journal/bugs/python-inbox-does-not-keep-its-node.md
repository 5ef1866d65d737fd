# An inbox did not keep its node

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** It closed silently.

**Cause.** It had no reference.

**Fix.** It has one.

**Test.** In confirmed_work_test.py.
