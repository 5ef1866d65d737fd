# A forked child that returned released the blocks that its daemon threads were using

**Status:** fixed. [An earlier fix](forked-children-hold-a-drain.md) caused it, and no release had it.

**Found by** an independent model that tried to break that fix.

**How it showed.** A child's daemon threads used its node inside `with block`, and the child returned. Of 40 blocks in hand, 23 to 31 were never finished, and their sender was told that they had been released.

**Cause.** The child now closed its nodes as it ended, to say goodbye to a drain. Its threads got `Closed`, which left their `with` blocks.

**Fix.** A child that still has daemon threads leaves its nodes open, and so says no goodbye.

**Test.** `test_nor_has_a_forked_childs_daemon_thread_when_the_child_returns` in bindings/python/tests/releases_test.py.
