# A put spoiled the graph that another thread was capturing

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** `DeviceFailed` on a sound device, and a failed capture.

**Cause.** Python waited for streams in the caller's capture mode.

**Fix.** It waits in relaxed mode.

**Test.** `test_a_put_spoils_no_graph_that_another_thread_is_capturing` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
