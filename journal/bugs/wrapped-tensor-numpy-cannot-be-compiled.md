# After the first loan of a tensor, `torch.Tensor.numpy` could be neither pickled nor compiled

**Status:** fixed. [An earlier fix](numpy-view-taken-under-a-region-dangles.md) caused it, and no release had it.

**Found by** an independent model that tested that fix.

**How it showed.** `pickle.dumps(torch.Tensor.numpy)` raised, and so did `torch.compile(fullgraph=True)` of `torch.Tensor.numpy(x)`.

**Cause.** The wrapper had names by which pickle could not find it. The compiler traced into it, and did not know the method that it had replaced.

**Fix.** It has the names of torch's own. While it is being traced it calls `x.numpy()`, which the compiler knows. That is only for plain tensors, since a subclass's method may be its caller, and needs torch 2.3.

**Test.** `test_a_call_of_numpy_still_compiles_after_a_loan` and `test_a_view_that_is_taken_during_a_loan_keeps_its_tensor_in_place` in bindings/python/tests/tensors/sharing_test.py.
