# The manual's rotation broke a key file with no final line end

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Step 1 joined two keys into one line. No node could start, and step 3 split the cluster.

**Cause.** `cat` adds no line end.

**Fix.** Step 1 uses `awk 1`, into a new file that is then moved.

**Test.** `test_the_steps_rotate_the_key_of_a_running_node` in bindings/python/tests/manual_test.py runs the manual's commands with LF, CRLF and no line end.
