# After the first loan of a tensor, compiled code that called `numpy()` raised `RecursionError`

**Status:** fixed. [An earlier fix](numpy-view-taken-under-a-region-dangles.md) caused it, and no release had it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Once any tensor had been lent, a function under `torch.compile` that called `numpy()` beside a break in its graph raised, for tensors that Stile had never seen: 8 of 8, with torch 2.13.

**Cause.** Stile had replaced `torch.Tensor.numpy` by a callable in Python. The compiler compiled that frame too, and the result called `numpy()` again. This was the wrapper's third bug, after [pickling](wrapped-tensor-numpy-cannot-be-compiled.md) and [subclasses](wrapped-tensor-numpy-hides-a-subclasss-own.md). Each came from its being another object, with a frame.

**Fix.** The wrapper is gone. torch's own method stays where it is, and its definition is given a C function that calls the old one and then tells the locks. So references from before the first loan are covered too, and subclasses and the compiler see no change.
At first only the descriptor was changed, which a second tester showed to miss methods that were already bound.
To have the compiler skip the frame would have needed its private interface, and left the other two.

**Test.** `test_so_it_does_beside_a_break_in_the_graph` in bindings/python/tests/tensors/sharing_test.py. Two tests there that were expected to fail are now required.
