# In a request with a list of prompts, the later ones got the first one's cache

**Status:** fixed.

**Found by** the model that fixed [a handoff that is asked for twice](vllm-mooncake-n-completions-hang-prefill.md).

**How it showed.** Real servers with NIXL's connector, and no fault. A request with three prompts went through the steps of vLLM's proxy, and decode gave wrong tokens.

**Cause.** vLLM's reply has the `kv_transfer_params` of only the first prompt, and decode gives them to every prompt. Nothing tied a handoff to its tokens.

**Fix.** The reply carries a digest of the prompt, as `stile_prompt`. Decode computes any other prompt itself, also one to which a proxy has added tokens. Prefill keeps the other prompts' blocks until its timeout, as it did. The control scene, which hands off another prompt's cache on purpose, now drops the digest.

**Test.** `test_a_handoff_serves_only_the_prompt_that_it_is_of` in tests/vllm/scheduler_test.py, and `ScenesWithOddHandoffs` in tests/vllm/scenes.py.
