# The manual's key rotation failed on a read-only key file

**Status:** fixed.

**Found by** an independent model that tested [an earlier fix](rotation-is-denied-in-the-packages-folder.md), which caused it.

**How it showed.** With a key file of mode 0400, the first step gave "Permission denied" to the node's user.

**Cause.** The step gave the new file that mode before it wrote to it.

**Fix.** Each step writes the new file first, and then gives it the owner and mode of the old one.

**Test.** `test_the_steps_rotate_a_read_only_key` in bindings/python/tests/manual_test.py.
