# A handoff with a block beyond its prompt shifted decode's cache

**Status:** fixed.

**Found by** the model that fixed [the crash with the same flag](vllm-plugin-ends-async-prefill.md).

**How it showed.** With `--async-scheduling`, a prompt that filled two blocks was handed off as three. A prefill that is asked for more than one token does the same, and real servers then gave wrong tokens.

**Cause.** vLLM offers all of a request's blocks. Where decode has fewer, both connectors assume a hit in its prefix cache, and copy the last ones.

**Fix.** Prefill offers only the blocks of the prompt, with either connector.

**Test.** `test_a_handoff_has_no_block_beyond_its_prompt` in tests/vllm/scheduler_test.py, and `ScenesWithOddHandoffs` in tests/vllm/scenes.py.
