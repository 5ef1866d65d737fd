# A drain succeeded while blocks waited in an inbox that had been closed

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A program closed its inbox and went on receiving what was left. `stile drain` succeeded after 0.2 s, and the restart lost 9 of 10 confirmed blocks.

**Cause.** The drain read the status of the node's open inbox, and a closed one is no longer that.

**Fix.** The node counts the blocks that wait in any of its inboxes. Each leaves the count when it is taken, or when its inbox is dropped, which is logged.

**Test.** `test_a_drain_waits_for_blocks_in_an_inbox_that_has_been_closed` in bindings/python/tests/maintenance_test.py.
