# A put of an array over `SharedMemory` sent another mapping's bytes

**Status:** fixed, but [not for all tensors](python-tensor-does-not-keep-its-mapping.md).

**Found by** independent testing of the Python package.

**How it showed.** A function wrapped a `SharedMemory` in `np.ndarray(buffer=...)`, put it, fenced, added and returned. The program opened its next segment,
and the counter announced that one's bytes, ten times in ten. A mapping under a region or a get could be closed likewise, and a `bytearray` resized.

**Cause.** Such an array, like a `np.memmap`, refers to its `mmap` but does not borrow it, and the package borrowed only the array. So nothing kept
`SharedMemory.__del__` from unmapping the bytes.

**Fix.** stile/_memory.py follows a view down to its owner, through arrays, stride tricks, memoryviews, `PickleBuffer` and ctypes, and borrows that too.
A view of a mapping that is closed already is refused. Mooncake's calls take addresses, and have no object to follow.

**Cost.** Up to 2.5 µs for each buffer that is a view. To close a mapping that is in use raises `BufferError`, as it always did under `np.frombuffer`.
A `SharedMemory` that is dropped while in use prints that error, and leaves one descriptor open.

**Test.** `test_a_function_may_put_an_array_over_shared_memory_and_return`, `test_the_mapping_under_a_view_in_use_cannot_be_closed` and the three like it
in bindings/python/tests/buffers_test.py, which fail without the fix.
