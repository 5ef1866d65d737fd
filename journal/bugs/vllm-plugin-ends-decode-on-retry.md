# Stile's vLLM plugin ends the decode server when an aborted request is tried again

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** A handoff is slow (a 2 s outage). The gateway hangs up, and sends the same request with the same `X-Request-Id` to decode alone. That is still generating when the old READ ends. The control uses a new id. The server dies, with all its requests: `assert request.is_finished()` in vLLM's scheduler.py:1160. 3 of 3 runs. **Without the plugin the scene passes** (`VLLM_PLUGINS=plain_cpu,allow_nixl`; one run).

**Cause.** bindings/python/stile/compat/_vllm.py:51-54 reports the id as `finished_sending`. By then the id names the running retry, which the scheduler tries to free.

**Fix.** The scheduler gives each request an id of its own, and translates outputs and aborts.

**Test.** tests/vllm/scheduler_test.py.
