# An interrupted `get_notifies` lost notifications

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** Hundreds never came.

**Cause.** The exception dropped the list.

**Fix.** The engine keeps them for the next call.

**Test.** In confirmed_work_test.py.
