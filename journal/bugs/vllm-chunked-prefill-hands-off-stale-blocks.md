# With host buffers, a prompt that vLLM's prefill computed in several steps got wrong tokens

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With vLLM 0.10.2, `"kv_buffer_device": "cpu"` and `--max-num-batched-tokens 2048`, prompts of 2,200 and 2,500 tokens got wrong tokens with HTTP 200. There was no fault.

**Cause.** vLLM's own, over any transport. Its connector hears of a request's blocks only in the first step, and copies only those to the host buffer. For the rest, decode read what earlier requests had left there.

**Fix.** The plugin has all of a handoff's blocks copied in the step that ends its prompt, and again if it is resumed after a preemption.

**Cost.** The first step's blocks of such a prompt are copied twice.

**Test.** `test_a_handoff_is_copied_to_the_host_buffer_…` in tests/vllm/scheduler_test.py, and on a stand-in in bindings/python/tests/vllm_plugin_test.py. The first case was run again with vLLM 0.10.2.
