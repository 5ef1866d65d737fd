# A transfer of no pages from a GPU's pool was refused

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** `InvalidArgument` about an event that the caller had not given.

**Cause.** An event was recorded if the pool was on a device.

**Fix.** It is recorded only if a page is.

**Test.** `test_no_pages_of_a_pool_need_no_event` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
