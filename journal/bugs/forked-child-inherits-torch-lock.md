# A DataLoader hung on a tensor that its parent had registered

**Status:** fixed.

**Found by** an independent model that tested Python's memory and exits.

**How it showed.** The forked worker's queue printed `BufferError` and dropped each row.

**Cause.** The child inherited [the lock](../locking-a-torch-storage.md), though nothing there used the tensor.

**Fix.** A fork undoes every lock in the child. An inherited `PagePool` borrows again when it is next used, and is
refused if its tensor has moved.

**Test.** The last three in bindings/python/tests/tensors/sharing_test.py.
