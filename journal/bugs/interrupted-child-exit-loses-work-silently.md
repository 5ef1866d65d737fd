# An interrupt in a child's exit lost work silently

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** Nothing was logged.

**Cause.** The exception skipped the report.

**Fix.** `_work.end` cancels and reports first.

**Test.** In confirmed_work_test.py.
