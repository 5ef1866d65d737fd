# An array whose CUDA interface names no stream was sent before it was computed

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** Success, with the old bytes.

**Cause.** No stream means ready only from version 3 of the interface.

**Fix.** Below that, the array is exported by DLPack if it can be, and the legacy stream is waited for.

**Test.** `test_an_older_interface_with_no_stream_is_waited_for_through_dlpack` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
