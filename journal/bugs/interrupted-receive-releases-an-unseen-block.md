# Python: Ctrl-C in `receive()` lost a block, and its sender was told that it had been released

**Status:** fixed. 0.4.0 has it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Programs of an agent's inbox were ended by Ctrl-C while they were busy, and others followed. After 60 stops, 15 to 22 blocks had been given to no program, yet every released flush had succeeded.

**Cause.** A signal that comes while a block is taken and checked is raised before `receive()` returns. The inbox keeps that block for its next call. If none came, dropping it was an ordinary release.

**Fix.** A block that the program was never given is abandoned, so its sender's flush names it. It still [dies with that program](untaken-blocks-die-with-their-receiver.md), like one that a killed program holds. To give it back to the agent would put it behind later blocks that others have taken.

A second tester found that 2% of interrupts still came as `with block` was entered, which dropped it too. So `__enter__` is now in C, where no handler runs.

**Test.** `test_nor_has_one_that_was_interrupted_before_it_was_given_it` and `test_no_handler_of_signals_runs_as_a_with_block_is_entered` in bindings/python/tests/releases_test.py.
