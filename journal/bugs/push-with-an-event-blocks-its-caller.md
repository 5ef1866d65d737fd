# `push(..., after=event)` blocked, if the array was not torch's

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** It returned only once the kernels had run.

**Cause.** `borrow(wait=False)` spared only torch's tensors.

**Fix.** A transfer with an event waits for nothing else.

**Test.** `test_a_push_with_an_event_returns_before_the_kernels_run` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
