# A NumPy view that was taken while Stile had the tensor later pointed to freed memory

**Status:** fixed in part: not for a reference to the method from before the first loan.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A program called `tensor.numpy()` while the tensor was registered, and grew the tensor afterwards. Torch by itself refuses that. The view then had other bytes.

**Cause.** `numpy()` clears the storage's flag `resizable` for good. [Stile's lock](../locking-a-torch-storage.md) had cleared it already, and set it again.

**Fix.** From its first loan on, the package wraps `torch.Tensor.numpy`, which `numpy.asarray` calls too. After such a call the flag stays off.
To count the storage's references instead was not built. A slice that outlived the loan would fix the tensor for good, and one that was dropped meanwhile would hide the view.

**Cost.** Each `numpy()` of the process then takes 1.4 µs, not 0.7. A reference to the method from before the first loan, or a call from C++, is not seen. `torch.compile(fullgraph=True)` refuses `torch.Tensor.numpy(x)`, though it takes `x.numpy()`. At first the wrapper could not be pickled either.

**Test.** `test_a_view_that_is_taken_during_a_loan_keeps_its_tensor_in_place` in bindings/python/tests/tensors/sharing_test.py.
