# NIXL registers freed memory if another thread is sharing the tensor

**Status:** open.

**Found by** an independent model that fixed [the same race](torch-share-races-the-storage-lock.md) for puts and
regions.

**How it showed.** `register_memory([tensor])`, during a share, registered the address that the share then freed.

**Cause.** `stile.nixl` makes its descriptors before it locks the storage.

**Fix.** None yet. It should lock first, and refuse a list whose tensor has moved since it was made.

**Test.** `test_nixl_registers_a_tensor_where_a_share_leaves_it` in bindings/python/tests/tensors/sharing_test.py is
expected to fail.
