# With `--async-scheduling`, the plugin raised in prefill's scheduler at the first handoff

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A `KeyError` in vLLM's real `AsyncScheduler`, which would end the engine. Whole servers need CUDA for that flag, and were not run. The plugin's guard for request ids had caused it.

**Cause.** A request is scheduled once more before its last output is seen. vLLM skips that step's output only if the request is gone, and a handoff is not, so it was ended twice.

**Fix.** A step's output is applied only to requests that have not ended.

**Test.** `SchedulingAhead` in tests/vllm/scheduler_test.py.
