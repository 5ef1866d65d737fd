# A name that was claimed while another thread closed the node was held on

**Status:** fixed.

**Found by** a reading of the code during independent testing of the Python package.

**How it showed.** `Node.close()` ran between the claim and its being noted on the node. The claim was renewed from then on, and
kept the node's ports open.

**Cause.** `close()` closes only what it finds noted. Regions and servers had the same gap.

**Fix.** Whatever is noted on a node that has closed is closed at once, and the call raises `Closed`. `close()` looks again
after it has stopped the node.

**Test.** `test_a_name_that_is_claimed_while_its_node_closes_is_given_up` in bindings/python/tests/lifetime_test.py, which fails
without the fix.
