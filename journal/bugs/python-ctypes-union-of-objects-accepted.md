# A ctypes union that held Python objects was accepted as plain memory

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A `Union` with a `py_object` could be registered, so that a peer could overwrite the pointer. So could a structure that was packed, held such a union or inherited the field.

**Cause.** Objects were looked for in the buffer's format, in which ctypes leaves those fields out.

**Fix.** The type's fields are searched, and those of its bases and its members. For a memoryview, what it views is asked.

**Test.** `test_what_is_not_plain_host_memory_is_refused_with_the_reason` in bindings/python/tests/buffers_test.py, whose five new cases fail without the fix.
