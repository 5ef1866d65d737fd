# vLLM's decode died when a prefill restarted after a failed handshake

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** With vLLM 0.10.2 and a fixed engine id, the first handshake failed, and prefill was restarted. At the next handoff decode died of a `KeyError`.

**Cause.** [An earlier fix](vllm-fixed-engine-id-never-meets-restarted-prefill.md) took an entry in vLLM's table of agents for a finished handshake, though the plugin's own lookup had made it. By reading, it also dropped the living agent for a stale handoff of a run that decode had never met.

**Fix.** The plugin keeps its own record, of handshakes that succeeded. A handoff of an unknown run only causes a new handshake. The known agent is dropped when another run answers.

**Test.** `…_after_a_handshake_that_failed` and `test_a_stale_handoff_…` in bindings/python/tests/vllm_handshake_test.py, on a stand-in. The first cases were run again with vLLM 0.10.2.
