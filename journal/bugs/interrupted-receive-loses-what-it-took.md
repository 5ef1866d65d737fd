# An interrupted receive lost what it took

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** Dozens of 5,000 never came.

**Cause.** The exception dropped the item.

**Fix.** `poll` keeps it for the next call. `fileno()` does not show such a notification.

**Test.** In confirmed_work_test.py.
