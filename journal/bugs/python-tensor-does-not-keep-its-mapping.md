# The mapping under a tensor can be closed while the tensor is in use

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** As [with arrays](python-array-over-shared-memory-is-not-kept.md): an `mmap` could be closed under a region that was made from a DLPack tensor
over it. Whatever is mapped there next is then sent, or written to. It was shown with NumPy's DLPack; `torch.frombuffer` and `torch.from_numpy` were not run.

**Cause.** The tensor does not borrow the memory that it was made from, and DLPack does not say whose that is. The same goes for an array from `np.from_dlpack`.

**Fix.** A capsule's context is private to its maker, but NumPy's is the array. That is checked on a sample each time, and a capsule counts as NumPy's only if it has the sample's deleter.
From the array, the mapping is found and borrowed as for any view.

**Other makers' tensors.** With PyTorch 2.13, `torch.frombuffer` over an `mmap` or a `SharedMemory` lets the mapping close. The tensor is then itself invalid: its own `sum()` read
whatever was mapped there next. That is no excuse, though, since a function that puts such a tensor and returns never uses it again. NumPy 2.4's versioned capsule was not followed either.

Another maker's context cannot be read, so the mapping is found by its address. Three ways were weighed:

| Way | Verdict |
|---|---|
| Read the Python object out of torch's deleter | It depends on the layout of a `std::function` in another library |
| Map the same pages again, by `mremap` | Shared mappings only, and every page faults in again |
| Search the heap for `mmap` objects | Chosen. It had been rejected for costing a search of the heap on each call. But every instance holds a reference to its class, so the class's count tells when a new one exists, and only then is the heap searched |

With torch loaded, a search holds Python's lock for 24 ms. Between searches, borrowing a tensor takes 7.6 µs, against 6.9 before.
An `mmap` that `gc.freeze()` hid before any search is not found, and memory that C code owns has no object to find. The manual says that those are the caller's to keep.

**A storage, too.** Independent testing then found that `tensor.data = other`, which `Module.to()` does, freed the storage under a region: the capsule held the caller's tensor, and that had moved.
Exporting a detached view keeps the storage. `resize_` and `share_memory_` replace the storage's own memory, and stay forbidden while it is in use. Torch's only lock against `resize_`,
the one that `.numpy()` sets, can never be undone, and would break programs that resize a tensor after its transfer.
These were tried too, with PyTorch 2.13, and none is sound:

| Way | What happens |
|---|---|
| That lock, in spite of its cost | `share_memory_` still moves the memory, even under NumPy's own view |
| Hold a copy-on-write clone | The caller's next write moves its tensor away from the memory that we use |
| `_swap_data_ptr_`, so that we own the allocation and the tensor has an alias | The tensor forgets what its memory is: a shared one says that it is not shared |
| Clear the lock's byte in torch's storage ourselves, and set it again (on paper) | It would release a lock that `.numpy()` had taken meanwhile |

**Test.** In bindings/python/tests/buffers_test.py, `test_the_mapping_under_a_tensor_in_use_cannot_be_closed`, `test_nor_that_under_an_array_that_came_through_dlpack` and
`test_the_mapping_under_another_makers_tensor_cannot_be_closed`. tensors/libraries_test.py has the same with the real libraries, and the function that puts and returns.
