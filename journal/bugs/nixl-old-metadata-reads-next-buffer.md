# An expired request's metadata reads the next request's buffer

**Status:** fixed in part: old descriptors that are prepared after newer metadata was added still mean the next buffer.

**Found by** an independent model that tested public reports.

**How it showed.** each request carries its own metadata and descriptors, as in Ray and Dynamo. The producer gives up request 1, deregisters, and registers request 2's buffer at the same address. The consumer serves 2, then 1. `add_remote_agent` accepts the old metadata, and the `READ` is `DONE` with request 2's bytes.

**Cause.** src/nixl/agent.cpp:87 drops an older edition and reports success. The old addresses then resolve to the new key.

**Fix.** Older metadata is refused if some of its addresses have since been registered anew. Descriptors that are prepared after newer metadata was added still mean the newer memory.

**Test.** `test_stale_metadata_opens_nothing_and_does_not_replace_newer` in bindings/python/tests/nixl_faults_test.py.

What is left is an expected failure in bindings/python/tests/known_issues_test.py.
