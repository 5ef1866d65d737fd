# Dropping a copy of a Mooncake engine stopped the original

**Status:** fixed. It came with [the engine's own finalizer](mooncake-dropped-engine-is-held-by-a-list.md).

**Found by** a review of that fix.

**How it showed.** Once a `copy.copy(engine)` is dropped, the engine's node is closed: its transfers are cancelled, and its buffers unregistered.

**Cause.** The copy shares the engine's state, and the finalizer of either stopped that. Other classes had the same mistake. A dropped copy of an endpoint marked the
original's work as nobody's, and `with` on a copy of a node did not wait for the original's work. To pickle one with protocol 0 or 1 aborted the process.

**Fix.** Whatever owns something is its own copy, and refuses `pickle` and `deepcopy` with a `TypeError`, before either reaches the compiled part.

**Test.** `test_dropping_a_copy_of_the_engine_does_not_stop_it` in bindings/python/tests/mooncake_test.py, and
`test_what_owns_something_is_its_own_copy_and_cannot_be_pickled` in lifetime_test.py, which fail without the fix.
