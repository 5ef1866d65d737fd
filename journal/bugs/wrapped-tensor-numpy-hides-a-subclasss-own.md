# After the first loan of a tensor, a subclass's `numpy()` gave other values

**Status:** fixed, by [removing the wrapper](torch-compile-of-numpy-recurses.md). [An earlier fix](numpy-view-taken-under-a-region-dangles.md) caused it, and no release had it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A subclass of `torch.Tensor` overrode `numpy` by a table in `__torch_function__`. Once any tensor had been lent, it was no longer asked. And `torch.compile` raised for `numpy()` of any subclass.

**Cause.** torch gives `__torch_function__` whatever `torch.Tensor.numpy` is at the time, which was Stile's wrapper. The table had torch's own. The compiler took the wrapper for a method of a C class, and asked for that class.

**First fix.** The wrapper became a descriptor that was equal to torch's method, hashed as that does, and named its class. To hand torch's own to `__torch_function__` would miss the tables that are made after the loan.
With torch 2.10, 42 checks of seven kinds of tensor, called, compiled, traced and pickled, gave the same with and without a loan.

**What that left.** A subclass that compared by `is`, with a reference from before the first loan, still saw another object.
An independent model then found two calls that raise, though those checks had passed: `torch.compile` of a subclass's `super().numpy()`, and any subclass's `numpy()` with `fullgraph=True`. To trace a subclass by `as_subclass`, or by the method of torch's base class, cured neither. A mock with `autospec` raised too, until the wrapper took any arguments.

**Test.** `test_so_it_does_for_a_subclass` and the two after it in bindings/python/tests/tensors/sharing_test.py.
