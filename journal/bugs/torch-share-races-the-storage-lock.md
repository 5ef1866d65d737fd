# A put sent freed memory if a queue was sharing its tensor

**Status:** fixed.

**Found by** an independent model that tested Python's memory and exits.

**How it showed.** After `queue.put(tensor)`, `peer.put(tensor, at)` succeeded with wrong bytes, or crashed. If the put
came first, the queue's thread dropped the tensor.

**Cause.** torch copies without the GIL, and [the lock](../locking-a-torch-storage.md) stopped only calls that had not
begun. And the address was taken before the lock.

**Fix.** Stile locks, waits for any share that is running, and then takes the address. A queue's thread waits for the
operations that have the tensor. That has run with torch 2.8 and 2.13, on the CPU.

**Test.** The first two in bindings/python/tests/tensors/sharing_test.py.
