# Closing an endpoint or unregistering on a stalled GPU stopped every Python thread

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** No thread ran for nearly 2 s during `Endpoint.close()` or Mooncake's `unregister_memory`.

**Cause.** Both waited for the copy with the interpreter's lock held.

**Fix.** They give it up if a device's memory is involved, as does an engine that shuts down. The engine revokes such
buffers first, and changes its table afterwards with the lock.

**Test.** The two `test_other_threads_run_while_` tests in bindings/python/tests/hung_device_test.py.
