# Locking a torch storage

**The problem.** `resize_`, `out=` and `share_memory_` give a storage new bytes and free the old ones. torch counts no
borrowers, so DLPack does not stop them. The manual only forbade them, and a queue calls `share_memory_` unasked.

**Options.**

- `tensor.numpy()` clears the storage's flag `resizable`. That is for good, so a tensor that was once sent could never
  be resized. It does not work on a GPU, and does not stop sharing.
- Take the allocation by the private `_swap_data_ptr_`. torch 2.8, which vLLM uses, lacks it. And the storage loses its
  deleter, by which torch recognizes shared memory and its CUDA allocator's blocks.
- Compare `data_ptr()` at each use. That serves pools, but a peer's put asks nobody.
- Clear that same flag ourselves, and set it again when the last borrower has gone. Refuse sharing by two attributes
  on the storage's Python object, of which it has one for life. That missed
  [a share that had begun](bugs/torch-share-races-the-storage-lock.md).
- The same flag, with the two sharing methods wrapped on their class. A share lists itself and then looks for a lock. A
  borrower locks and then waits for listed shares. With no mutex, neither a signal nor a fork can leave one held. Shares
  from before the wrapping are found once, on the threads' stacks. Chosen.

No call sets the flag, so it is written in place. Its offset is found once, in a storage of our own: the byte that
differs from a fixed storage's, and that changes the answer of the public `resizable()`. If there is none, nothing is
written, and only sharing is refused.

**Cost.** A few Python calls for each tensor that is borrowed. A program that shared or resized a tensor while it had an
idle `PagePool` now gets an error, where it had freed memory sent.

**What remains.** `.numpy()` clears the flag too, so [it is wrapped](bugs/numpy-view-taken-under-a-region-dangles.md).
C++ code and private calls can still replace a storage's bytes.
