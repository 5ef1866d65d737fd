# With LMCache 0.5.0 to 0.5.6, the guard lost a prefix that two requests shared

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** Two prompts with a common prefix both reached decode before it read either. The second found none of its chunks, and a slot stayed taken.

**Cause.** From 0.5.0 the asynchronous backend counts a reference for each request. The guard, written for 0.4.7, dropped the key at the first reader. It had checked only that methods of those names existed.

**Fix.** Guards are [chosen by version](../refusing-unsafe-callers.md). For 0.5, a chunk stays until it has had as many reads as requests, less those that were cancelled.

**Test.** `test_each_request_that_shares_a_chunk_reads_it` in bindings/python/tests/lmcache_async_test.py, on a stand-in. The scene was run again with 0.5.0, 0.5.3 and 0.5.6.
