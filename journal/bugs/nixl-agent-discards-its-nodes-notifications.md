# `get_new_notifs()` silently discards confirmed notifications of the agent's own node

**Status:** fixed.

**Found by** an independent model that tested clients' records.

**How it showed.** A program uses `agent.node` for plain transfers too, and polls both `agent.get_new_notifs()` and `agent.node.notifications`. A peer pushes to that node with `notify=`. There is no fault. All 200 pushes succeed, and the program gets 0 to 3 notifications. Nothing is logged. 3 runs of 3. All 200 come if `get_new_notifs()` is never called.

**Cause.** The agent takes everything from the node's one queue, and drops whatever lacks its magic. By the code, the converse holds too: `agent.node.notifications` takes NIXL's messages, in their wire form.

**Fix.** `Notifications::set_aside()` gives those that begin with NIXL's magic a queue of their own.

**Test.** `test_an_agent_and_its_node_each_get_their_own_notifications` in bindings/python/tests/nixl_answers_test.py.
