# With NIXL's connector, unequal cache types gave wrong tokens

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With vLLM 0.10.2, prefill in bfloat16 and decode in float16, every prompt got wrong tokens with HTTP 200.

**Cause.** vLLM's own: its handshake compares only the blocks' lengths. [An earlier fix](vllm-mooncake-unequal-ranks-give-wrong-tokens.md) compared types only for Mooncake's connector.

**Fix.** Every handoff names its cache's type. If decode's differs, it computes the prompt itself.

**Test.** `test_no_handoff_is_written_in_another_layout` in bindings/python/tests/vllm_plugin_test.py, on a stand-in. The first case was run again with vLLM 0.10.2.
