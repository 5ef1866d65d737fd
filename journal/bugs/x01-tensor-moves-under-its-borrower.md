# A tensor's storage moved, and Stile used the freed memory

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** After `resize_`, or putting the tensor on a `torch.multiprocessing` queue, a peer's put crashed the
region's owner, and a pool's push sent freed memory.

**Cause.** Stile kept the storage, and torch frees a storage's bytes whoever has it.

**Fix.** [The storage is locked](../locking-a-torch-storage.md) for as long as anything has borrowed it, so both moves
are refused. That has run with torch 2.8 and 2.13 on the CPU, and not on a GPU.

**Test.** `test_a_storage_cannot_move_until_its_last_borrower_has_gone` and those after it in
bindings/python/tests/tensors/libraries_test.py.
