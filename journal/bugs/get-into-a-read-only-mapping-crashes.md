# A get into a tensor over a read-only mapping crashed the process

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** SIGSEGV when the reply came.

**Cause.** `Memory::keeping` ignored that the mapping was read-only.

**Fix.** Memory is read-only if what it rests on is.

**Test.** `test_nothing_is_got_into_a_mapping_that_is_read_only` in bindings/python/tests/borrowing_test.py.
