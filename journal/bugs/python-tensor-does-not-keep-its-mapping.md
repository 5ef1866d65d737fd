# The mapping under a tensor can be closed while the tensor is in use

**Status:** open.

**Found by** independent testing of the Python package.

**How it showed.** As [with arrays](python-array-over-shared-memory-is-not-kept.md): an `mmap` could be closed under a region that was made from a DLPack tensor
over it. Whatever is mapped there next is then sent, or written to. It was shown with NumPy's DLPack; `torch.frombuffer` and `torch.from_numpy` were not run.

**Cause.** The tensor does not borrow the memory that it was made from, and DLPack does not say whose that is. The same goes for an array from `np.from_dlpack`.

**What was tried.** Following a view to its owner stops at the capsule, whose context is private to its maker. Two other ways were weighed, and not built.
To search the heap for an `mmap` at that address takes time in proportion to the heap, for each call. A second mapping of the same pages, by `mremap`, works only for shared
mappings, faults every page in again for each operation, and gives other bytes if the tensor spans two mappings. Keep the mapping open until the work has finished, or pass the array.

**Test.** `test_the_mapping_under_a_tensor_in_use_cannot_be_closed` in bindings/python/tests/buffers_test.py is expected to fail.
