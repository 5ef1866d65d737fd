# With a sliding window, vLLM's decode cached blocks that prefill had dropped

**Status:** fixed.

**Found by** an independent model that read the guards.

**How it showed.** In vLLM 0.10.2's real scheduler, with no model. A prompt of six blocks, computed in steps with a window of two, was handed off with three null blocks. Its own answer needs none of them. But a later prompt with the same start took two of them from decode's prefix cache.

**Cause.** Decode hashes every block that a transfer has filled. Only models in which every layer has a window are affected, since vLLM otherwise keeps all blocks when it has a connector.

**Fix.** Prefill says how many blocks it had dropped, and decode takes those out of its prefix cache. To compute such prompts on decode would give up the handoff for every long one.

**Test.** `SlidingWindow` in tests/vllm/scheduler_test.py.
