# `push` let a generator's mappings close before it borrowed them

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** It sent whatever was mapped there next, with success.

**Cause.** The fast path took 1,024 pairs before it borrowed any.

**Fix.** Only an exact list or tuple is read ahead. Other iterables lose the fast path.

**Test.** `test_each_pair_of_a_generator_is_taken_before_its_next_step` in bindings/python/tests/borrowing_test.py.
