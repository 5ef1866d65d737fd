# A request that reused an aborted request's id was answered from that one's cache

**Status:** fixed.

**Found by** an independent model that tested the fixes for engines.

**How it showed.** A client hung up while prefill computed, and another prompt came with the same id. It got the first prompt's blocks, and decode gave wrong tokens.

**Cause.** The plugin renamed requests only in the scheduler. The API server had already given the id to the new request when the old one's output came.

**Fix.** The API server also renames a request whose id is among the last 65,536 that have ended. A first use keeps its id, for proxies and logs.

**Test.** `Serving` in tests/vllm/scheduler_test.py.
