# In Python, a fetch that nobody waits for is cancelled, or fails, in silence

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A program began a fetch, and then left its `with` block, dropped its node, or lost its seed. Its tensors were left half new, with status 0 and nothing in the log.

**Cause.** A fetch was not among the work that a node reports.

**Fix.** A failure that no caller has seen is logged: when the handle is dropped, at the node's next fetch, or at its end. One that the program itself cancelled or replaced is not.

The node's end still does not wait for a fetch, as the manual of weights has always said. A server usually has one open for a version that is yet to be offered, and its exit would wait for the whole timeout.

**Cost.** None.

**Test.** `test_a_failure_that_nobody_has_seen_is_logged` in bindings/python/tests/weights_test.py.
