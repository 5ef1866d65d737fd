# In Python, a later refusal hid `DeviceFailed`

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** A get raised `Cancelled`, and its hung copy then landed in the reused array.

**Cause.** The endpoint's stuck error replaced the completion's own code.

**Fix.** `device_failed` is kept, for that operation and those after it until a reset.

**Test.** `test_a_later_refusal_does_not_hide_a_hung_copy` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
