# NIXL freed a tensor under a hung copy

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** Deregistering or closing succeeded, and the copy landed in freed memory.

**Cause.** Only one copier was asked, and only about regions that were still registered.

**Fix.** The whole process is asked, and each registration keeps a `DeviceWatch` until its memory is known to
be free.

**Test.** `test_nixl_keeps_a_tensor_that_another_node_may_yet_write` in
bindings/python/tests/hung_device_test.py.
