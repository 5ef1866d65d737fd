# A Python call that raised kept its caller from closing the memory

**Status:** fixed. For `np.ndarray(buffer=...)` it was never released.

**Found by** independent testing of the fixes to the Python package.

**How it showed.** A function put an array over a `SharedMemory`, and closed and unlinked that in a `finally`. With the peer gone, it raised `BufferError`
in place of `PeerFailed`, and the segment was left behind.

**Cause.** The call had issued nothing, but the frames in its traceback still held what it had borrowed, which [now includes the mapping](python-array-over-shared-memory-is-not-kept.md).

**Fix.** Those frames let go before the exception leaves them.

**Test.** `test_a_call_that_raises_does_not_keep_the_mapping_open` in bindings/python/tests/buffers_test.py, which fails without the fix.
