# A put of a slice of a DTensor crashed the process

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** SIGSEGV.

**Cause.** Its storage is at address 0, and the slice's offset hid that.

**Fix.** A tensor is refused if its address less its offset is 0.

**Test.** `test_a_slice_of_a_tensor_with_no_storage_is_refused` in bindings/python/tests/tensors.
