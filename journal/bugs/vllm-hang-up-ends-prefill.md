# One client that hangs up during prefill ends the prefill server

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** No fault. A client hangs up while prefill computes its prompt. `VLLM_NIXL_ABORT_REQUEST_TIMEOUT` then passes (12 s here, to be quick). The control hangs up after the reply. It dies at its next step, with `KeyError` in vLLM's scheduler.py:1287. 3 of 3 runs.

**Cause.** The abort arrives after the step has finished the request and kept its blocks for decode. vLLM 0.10.2 finishes it again and deletes it (scheduler.py:1123 does not ask `is_finished()`). The connector's timeout then frees it a second time.

**Fix.** An abort of a finished request is ignored.

**Test.** tests/vllm/scheduler_test.py.
