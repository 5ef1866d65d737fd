# A pool's pages were sent before their array's stream had written them

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** Success, with the old bytes.

**Cause.** The stream was waited for only when the pool was made.

**Fix.** Finding memory and waiting for it are separate. Every use waits through `finish_kernels`, and a pool keeps its array for that.

**Test.** `test_a_pools_pages_wait_for_their_arrays_stream_at_each_transfer` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
