# With Mooncake's connector, one aborted request gives others wrong tokens, though Stile's plugin is loaded

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** vLLM 0.10.2 with Mooncake's `mooncake_connector_v1` (4764cb8e). A client hangs up while prefill writes its blocks, and another request gets them. No fault is needed. HTTP 200 with wrong tokens, and wrong ones again later from the prefix cache: 3 runs of 3. The script needs `MOONCAKE_SOURCE`.

**Cause.** The fault is vLLM's and the connector's: its `request_finished` lets the blocks go (mooncake_connector_v1.py:375). The real Mooncake would have it too. Stile's plugin wraps only `NixlConnector` (bindings/python/stile/compat/_vllm.py:13).

**Fix.** The scheduler keeps blocks that either connector may still fill.

**Test.** tests/vllm/scheduler_test.py. It uses NIXL's connector.
