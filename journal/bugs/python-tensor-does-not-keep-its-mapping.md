# The mapping under a tensor can be closed while the tensor is in use

**Status:** fixed in part: for tensors that NumPy exports, and for arrays that `np.from_dlpack` makes of those. It is open for other makers' tensors, such as torch's.

**Found by** independent testing of the Python package.

**How it showed.** As [with arrays](python-array-over-shared-memory-is-not-kept.md): an `mmap` could be closed under a region that was made from a DLPack tensor
over it. Whatever is mapped there next is then sent, or written to. It was shown with NumPy's DLPack; `torch.frombuffer` and `torch.from_numpy` were not run.

**Cause.** The tensor does not borrow the memory that it was made from, and DLPack does not say whose that is. The same goes for an array from `np.from_dlpack`.

**Fix.** A capsule's context is private to its maker, but NumPy's is the array. That is checked on a sample each time, and a capsule counts as NumPy's only if it has the sample's deleter.
From the array, the mapping is found and borrowed as for any view.

**What is left.** Another maker's context cannot be read, so nothing leads from its tensor to the mapping. Two other ways were weighed, and not built.
To search the heap for an `mmap` at that address takes time in proportion to the heap, for each call. A second mapping of the same pages, by `mremap`, works only for shared
mappings, faults every page in again for each operation, and gives other bytes if the tensor spans two mappings. Keep the mapping open until the work has finished, or pass the array.
Nor is NumPy's versioned capsule followed, which its `from_dlpack` uses from 2.1 on; the tests have 1.24.

**Test.** In bindings/python/tests/buffers_test.py, `test_the_mapping_under_a_tensor_in_use_cannot_be_closed` and `test_nor_that_under_an_array_that_came_through_dlpack` fail without the fix.
`test_the_mapping_under_another_makers_tensor_cannot_be_closed` is expected to fail.
