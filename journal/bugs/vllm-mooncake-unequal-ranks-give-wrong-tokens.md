# With Mooncake's connector, unequal tensor-parallel sizes gave wrong tokens

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With vLLM 0.10.2, prefill on two ranks and decode on one, every prompt got wrong tokens with HTTP 200.

**Cause.** The connector's own, over any transport. It computes decode's addresses from prefill's layout, and nothing compared the two.

**Fix.** With that connector, a handoff names prefill's ranks, block size and cache type. If decode's differ, it asks for no write, logs why, and computes the prompt itself. Prefill keeps those blocks until its timeout.

**Test.** `test_no_handoff_is_written_in_another_layout` in bindings/python/tests/vllm_plugin_test.py, on a stand-in. The first case was run again with vLLM 0.10.2.
