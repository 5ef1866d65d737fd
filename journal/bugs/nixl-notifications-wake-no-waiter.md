# A NIXL program that waited on its node's notifications never woke

**Status:** fixed, with an upgrade step.

**Found by** an independent model that upgraded programs of 0.3.0.

**How it showed.** The program called `get_new_notifs()` only once `agent.node.notifications` was readable, and got none.

**Cause.** An agent's notifications have [a queue of their own](nixl-agent-discards-its-nodes-notifications.md), and nothing gave its descriptor.

**Fix.** `agent.fileno()`. The node's queue stays silent for them: if it were readable with nothing to take, a program that reads it would spin.

**Test.** `test_an_agent_is_readable_while_it_has_notifications` in bindings/python/tests/nixl_notifications_test.py.
