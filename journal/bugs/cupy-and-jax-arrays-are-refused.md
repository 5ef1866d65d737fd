# CuPy's arrays, and JAX's on a GPU, were refused

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** "will not lend its memory".

**Cause.** Their types have the buffer protocol and refuse it, and nothing else was tried.

**Fix.** The CUDA interface and DLPack are tried next.

**Test.** `test_an_array_that_refuses_the_buffer_protocol_is_taken_by_its_interface` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
