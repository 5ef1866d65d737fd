# A Python node that was closed while another thread started a service on it went on listening

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** About 30 of 40 nodes that said `closed` still accepted connections, when a `LaneWatch` was being made
meanwhile. A `NameClaim` made then kept its name too.

**Cause.** `close()` closes only what it finds noted on the node, and a service, which shares the node, was noted after it was
made.

**Fix.** Whatever is noted on a node that has closed is closed at once, and the call raises `Closed`. `close()` looks again
after it has stopped the node.

**Test.** `test_a_service_that_starts_while_its_node_closes_does_not_keep_the_node` and
`test_a_name_that_is_claimed_while_its_node_closes_is_given_up` in bindings/python/tests/lifetime_test.py, which fail without
the fix.
