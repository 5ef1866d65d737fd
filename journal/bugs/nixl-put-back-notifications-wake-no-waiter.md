# Notifications that an interrupted call had put back woke no waiter

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** A signal's handler raised in `get_new_notifs`. The agent's descriptor was then not readable, though 5,000 notifications waited.

**Cause.** They were kept in the binding, which the descriptor does not watch. A notification monitor had the same mistake.

**Fix.** They go back to the front of the mailbox. A monitor raises its flag again.

**Test.** `test_what_an_interrupted_call_had_taken_still_wakes_a_waiter` in bindings/python/tests/nixl_notifications_test.py, which interrupts at every step.
