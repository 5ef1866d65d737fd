# A NumPy view that was taken while Stile had the tensor later pointed to freed memory

**Status:** fixed in part: not for a view that an extension makes in C++.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A program called `tensor.numpy()` while the tensor was registered, and grew the tensor afterwards. Torch by itself refuses that. The view then had other bytes.

**Cause.** `numpy()` clears the storage's flag `resizable` for good. [Stile's lock](../locking-a-torch-storage.md) had cleared it already, and set it again.

**Fix.** From its first loan on, the package [watches the C function](torch-compile-of-numpy-recurses.md) behind `torch.Tensor.numpy`, which `numpy.asarray` calls too. After such a call the flag stays off.
To count the storage's references instead was not built. A slice that outlived the loan would fix the tensor for good, and one that was dropped meanwhile would hide the view.

**Cost.** Each `numpy()` of the process takes a little longer. A call of `tensor_to_numpy` from C++ is not seen. At first it was a wrapper in Python, which [could be neither pickled nor compiled](wrapped-tensor-numpy-cannot-be-compiled.md).

**Test.** `test_a_view_that_is_taken_during_a_loan_keeps_its_tensor_in_place` in bindings/python/tests/tensors/sharing_test.py. So does `test_a_view_by_a_method_from_before_the_first_loan_keeps_its_tensor_in_place`. What is left has no test, since it takes an extension that is built against torch.
