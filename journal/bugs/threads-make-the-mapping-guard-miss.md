# With several threads, a `SharedMemory` was unmapped under a put of its tensor

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** SIGSEGV, or another thread's bytes.

**Cause.** New mappings were inferred from the reference count of their class, which other threads disturb.

**Fix.** The package wraps the class's `tp_new` at import, and notes each mapping as it is made. The heap is searched once, at import. The audit event would not do: it comes before the object exists.

**Test.** `test_a_new_mapping_is_found_whatever_else_has_changed` in bindings/python/tests/borrowing_test.py.
