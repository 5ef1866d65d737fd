# NIXL registers freed memory if another thread is sharing the tensor

**Status:** fixed.

**Found by** an independent model that fixed [the same race](torch-share-races-the-storage-lock.md) for puts and
regions.

**How it showed.** `register_memory([tensor])`, during a share, registered the address that the share then freed.

**Cause.** `stile.nixl` makes its descriptors before it locks the storage.

**Fix.** A descriptor is made once any running share has ended. Registration locks the storage, and refuses a tensor that has moved since.

**Test.** `test_nixl_registers_a_tensor_where_a_share_leaves_it` in bindings/python/tests/tensors/sharing_test.py,
and the test after it.
