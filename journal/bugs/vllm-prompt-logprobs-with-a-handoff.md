# With a handoff, vLLM's decode gave wrong logprobs for the prompt, or died

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With vLLM 0.10.2 and no fault, one request with `prompt_logprobs` got 49 wrong ones of 49 with HTTP 200. In two runs of three it ended decode instead.

**Cause.** vLLM's own, over any transport. It skips its prefix cache for such a request, but still takes the prompt from a connector.

**Fix.** A guarded connector takes no tokens for such a request, and tells prefill to free the handoff.

**Test.** `test_a_prompt_whose_logprobs_are_wanted_…` in tests/vllm/scheduler_test.py, and on a stand-in in bindings/python/tests/vllm_plugin_test.py. The first case was run again with vLLM 0.10.2.
