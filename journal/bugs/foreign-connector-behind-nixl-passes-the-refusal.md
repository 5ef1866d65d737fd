# An unguarded connector that followed NixlConnector in a MultiConnector was not refused

**Status:** fixed.

**Found by** an independent model that tested the fixes to the engines.

**How it showed.** In real vLLM 0.10.2, another package's connector made its agent in a pool of threads, and registered the cache. Alone, or ahead of `NixlConnector`, it was refused.

**Cause.** The first thread that had a frame of any connector stood for them all. `NixlConnector`'s handshake listener is such a thread for good.

**Fix.** Once vLLM has its connector, that is judged, and no thread is. A `MultiConnector` stands for its parts, at any depth, and each must be guarded. Until then every thread that is in a connector is judged, and not just the first.

**Cost.** Beside a `MultiConnector` with an unguarded part, another client of NIXL is now refused after start-up too, as it was during it.

**Test.** `test_every_part_of_a_multi_connector_counts_and_no_thread_vouches_for_another` in bindings/python/tests/engine_versions_test.py, on stand-ins. The scene was rerun on real vLLM 0.10.2.
