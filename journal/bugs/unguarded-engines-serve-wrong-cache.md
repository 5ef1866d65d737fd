# An engine that lacks Stile's guards can serve another request's cache

**Status:** fixed by refusal, but for a connector that the backend `STILE` does not know.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** vLLM 0.10.2 without the plugin gives wrong tokens after [an abort](../blocks-of-an-aborted-request.md). The plugin is absent if NIXL is kept with the backend `STILE`, or if `VLLM_PLUGINS` leaves it out. Versions up to 0.16 get only the guard for aborts, and later ones none. All but the first are from reading.

**Cause.** The engine reuses pages under a running transfer, or uses those of a failed one. No transport is told.

**Fix.** Each guard patches one version's classes. None has been written for these, so `stile.nixl` and `stile.mooncake` [refuse them at start-up](../refusing-unsafe-callers.md).

The backend `STILE` is not told who calls NIXL. So it reads `sys.modules`, by Python's stable ABI, and refuses to start beside those engines' own modules for NIXL. To refuse always, or in every Python process, would stop Ray and users' own programs.
It asks only on a thread of Python's, since another could wait for ever for the interpreter's lock. So a connector from another package, or one that makes its agent on a native thread, is not refused.

**Attempts to refute it.** An independent model found none that a transport could make, since it sees the same calls whether or not the pages have changed hands. But more guards are possible: it wrote one for [LMCache's P2P backend](lmcache-p2p-frees-pages-under-a-request.md). Those for later vLLMs are left to write.

**Test.** bindings/python/tests/engine_versions_test.py, of the refusal. `nixl.ThePluginRefusesAnEngineAndNoOtherProgram` runs the backend's check in a real Python, with stand-ins for the plugin and the engines' modules. The plugin itself has not been built with it. `./dev vllm` shows the abort without the plugin. It needs vLLM, so CI does not run it.
