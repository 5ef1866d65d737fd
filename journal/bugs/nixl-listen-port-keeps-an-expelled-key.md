# After `set_keys`, NIXL's listen port admitted the expelled key

**Status:** fixed.

**Found by** an independent model that tested key rotation.

**How it showed.** After a rotation by `agent.node.set_keys`, an agent with the old key fetched the server's metadata, and one with the new key could not.

**Cause.** The port is a second node, which had its own keys and followed the key file by itself.

**Fix.** It follows no file. Its keeper mirrors the agent's, so every change reaches both under one lock, and closes the connections of a withdrawn key in both. No other library code starts a second node.

**Test.** `test_the_port_has_the_keys_that_are_set_on_its_agents_node` in bindings/python/tests/nixl_metadata_test.py.
