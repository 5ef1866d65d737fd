# With a sliding window, vLLM's decode computed over blocks that prefill had dropped

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A prefill that ran past a long prompt handed off null blocks inside the window of its last token. Decode answered with wrong tokens.

**Cause.** Each step drops what has left its own window. Decode was told how many were dropped, and only kept them out of its prefix cache.

**Fix.** Decode compares that number with the blocks that lie before the last token's window, or its chunk. If more are gone it computes the prompt, and has prefill free its blocks.

**Not chosen.** To have prefill keep those blocks. It would need this check anyway, for a prefill of 0.4.0 or one that was preempted.

**Cost.** With one step past the prompt, as `--async-scheduling` takes, one long prompt in a block's size is computed again.

**Test.** `test_decode_computes_a_prompt_whose_last_token_needs_a_block_that_prefill_has_dropped` in bindings/python/tests/vllm_plugin_test.py, on a stand-in. Chunked attention has met only that.
