# A NumPy array that held Python objects was accepted if it also had a timestamp

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A record array with an `object` and a `datetime64` field was registered. After a peer's put, looking at it
crashed the process.

**Cause.** Objects were looked for in the buffer's format, and NumPy gives none for such a type.

**Fix.** `dtype.hasobject` is asked too.

**Test.** `test_what_is_not_plain_host_memory_is_refused_with_the_reason` in bindings/python/tests/buffers_test.py, which fails
without the fix. (With its two new arrays.)
