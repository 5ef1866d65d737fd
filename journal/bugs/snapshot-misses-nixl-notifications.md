# Snapshots showed no waiting notifications at a NIXL agent

**Status:** fixed.

**Found by** an independent model that tested NIXL.

**How it showed.** An agent that had not taken its notifications showed 0, though they held senders up. The fix for nixl-agent-discards-its-nodes-notifications caused this.

**Cause.** They had moved to a queue of their own, which the snapshot did not count.

**Fix.** It counts both.

**Test.** `test_an_agent_and_its_node_each_get_their_own_notifications` in bindings/python/tests/nixl_answers_test.py.
