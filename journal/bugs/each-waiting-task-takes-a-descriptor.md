# Each waiting task took a descriptor

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** 300 tasks took 301.

**Cause.** Each wait made a copy.

**Fix.** A loop's tasks share one.

**Test.** In confirmed_work_test.py.
