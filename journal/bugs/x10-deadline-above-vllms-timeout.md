# X10: with a deadline above vLLM's timeout, one outage gives wrong tokens

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** The deadline is 30 s, and `VLLM_NIXL_ABORT_REQUEST_TIMEOUT` 8 s. Every lane is cut for 14 s during a READ, and prefill takes another request. The control has no outage. HTTP 200 with wrong tokens, in 2 of 2 runs. X10's other half, about later vLLMs, was not run.

**Cause.** The READ resumes (src/handoff/feeder.cpp:325-342) from blocks that prefill has reused. Neither src/nixl/backend.cpp:63 nor the plugin compares the two settings.

**Fix.** After the blocks, decode reads a word that prefill raises before it releases them. If it was raised, decode computes the prompt.

**Test.** tests/vllm/scheduler_test.py.
