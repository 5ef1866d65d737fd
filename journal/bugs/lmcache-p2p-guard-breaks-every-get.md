# The guard of LMCache's P2P backend broke every get

**Status:** fixed.

**Found by** an independent model that tried to break that fix.

**How it showed.** Every get raised `AttributeError`, unless the program had imported NIXL first.

**Cause.** LMCache first imports NIXL inside the backend's constructor, so the guard's wrapper of that never ran.

**Fix.** The guard makes its state at the backend's first use.

**Test.** The P2P test in bindings/python/tests/compat_test.py now makes its backend before the guard.
