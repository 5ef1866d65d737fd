# vLLM answers from another user's cache, with the settings that the manual calls safe

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** A READ ends later than `VLLM_NIXL_ABORT_REQUEST_TIMEOUT`, and prefill reuses the blocks. The script has a timeout of 12 s, the default deadline, and two outages of 8 s. With the argument `defaults`, nothing is set and decode is paused for 125 s. With `queue` there is no fault: the request waits behind another. The control has one outage. HTTP 200 with wrong tokens: 3 of 3 runs, and 1 of 1 for each variant.

**Cause.** The deadline bounds one silence, not a READ's age. Any answer clears it (src/handoff/feeder.cpp:286), and neither pauses nor queueing count. vLLM 0.10.2 frees expired blocks without telling the reader (`get_finished` in its nixl_connector.py).

**Fix.** After the blocks, decode reads a word that prefill raises before it releases them. If it was raised, decode computes the prompt.

**Test.** tests/vllm/scheduler_test.py.
