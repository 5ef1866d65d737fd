# `stile drain` did not wait for a NIXL agent's notifications

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With no fault, the drain exited 0 while the program had taken none of ten confirmed notifications, and the restart lost them.

**Cause.** The drain read only the node's own queue. NIXL's notifications are set aside in another, and move from there to the agent's mailbox and its monitors.

**Fix.** The drain counts all of these, in the order in which notifications move. As before, a queue that has never been read is left out.

**Test.** `test_a_drain_waits_until_a_nixl_agents_notifications_are_taken` in bindings/python/tests/maintenance_test.py.
