# With Mooncake's connector, a restarted prefill sent another prompt's cache of the same id

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Prefill answered `request-1`, restarted, and got another prompt with that id. Decode then began the first handoff. It gave the other prompt's tokens, and its prefix cache kept the blocks.

**Cause.** That connector knows a handoff only by its request's id. The plugin let prefill keep an id that was free, and a new process remembers none.

**Fix.** With that connector, prefill gives every request a random id, which reaches decode as `remote_request_id`. If a proxy drops that field, decode computes the prompt itself. NIXL's handoffs are numbered, and so may keep their ids.

**Test.** `test_a_handoff_that_is_found_by_its_id_has_none_of_an_earlier_prefills` in bindings/python/tests/vllm_plugin_test.py, on a stand-in. The first case was run again on real servers.
