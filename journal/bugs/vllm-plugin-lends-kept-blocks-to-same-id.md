# Stile's vLLM plugin lets an aborted READ poison the prefix cache when a request id is used again

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** A request is aborted during its READ, which a 4 s outage delays. The client sends decode another prompt with the same `X-Request-Id`. Later another client, with its own id, sends that prompt. The control uses a new id. The other client gets HTTP 200 with twelve wrong tokens, in 3 of 3 runs. **Without the plugin the scene passes** (`VLLM_PLUGINS=plain_cpu,allow_nixl`; one run).

**Cause.** bindings/python/stile/compat/_vllm.py:44-45 keeps the blocks under the request's id, which the API server has already freed. vLLM's block table is keyed by id, so the new request inherits them, computes into them and caches them. The old READ then overwrites them.

**Fix.** The scheduler gives each request an id of its own, and translates outputs and aborts.

**Test.** tests/vllm/scheduler_test.py.
