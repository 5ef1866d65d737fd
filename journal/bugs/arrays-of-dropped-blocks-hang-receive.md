# Views of dropped blocks hung a receive

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** It waited for ever.

**Cause.** Only `release` counted kept slots.

**Fix.** Dropping does too.

**Test.** In confirmed_work_test.py.
