# With a fixed engine id, vLLM's decode never met a restarted prefill

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With vLLM 0.10.2, every handoff after the restart waited 10 s, and decode then computed the prompt itself.

**Cause.** vLLM shakes hands once for each engine id, and the plugin never forgot the dead agent.

**Fix.** A handoff of a new run makes decode forget that engine, so that vLLM shakes hands again. One of a former run is computed at once, with no `READ`.

**Test.** `test_decode_shakes_hands_again_…` in bindings/python/tests/vllm_handshake_test.py, on a stand-in. The first case was run again with vLLM 0.10.2.
