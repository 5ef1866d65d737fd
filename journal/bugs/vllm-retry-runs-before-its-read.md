# A retried request is decoded before its READ has landed

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** No fault. Decode's batch is full. A request's READ ends, and it is aborted while still queued. The gateway retries it through prefill and decode, with the same `X-Request-Id`. The control uses a new id. HTTP 200 with twelve wrong tokens, in 3 of 3 runs.

**Cause.** vLLM 0.10.2 adds the id to `finished_recving_kv_req_ids` (scheduler.py:1284), and removes it only when it schedules the request (:1263). So the retry counts as filled at once. bindings/python/stile/compat/_vllm.py:51 forgets a request when its READ ends, so it does nothing for this abort.

**Fix.** The scheduler gives each request an id of its own, and translates outputs and aborts.

**Test.** tests/vllm/scheduler_test.py.
