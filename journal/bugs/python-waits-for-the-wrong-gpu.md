# With two GPUs, an array was sent before its kernel had written it

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** Success, with the old bytes.

**Cause.** The default stream's handle names that of the current context.

**Fix.** The wait enters the context of the memory's device, and restores the caller's.

**Test.** `test_the_default_stream_is_that_of_the_arrays_own_device` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
