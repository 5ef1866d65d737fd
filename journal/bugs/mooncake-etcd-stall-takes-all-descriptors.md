# One stall of etcd left a Mooncake engine with many threads without descriptors, for good

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Three members stopped for 2.8 s, while 128 threads wrote to four peers. The process went from 86 descriptors to all 1,024, and could no longer open a file.

**Cause.** Each transfer to a peer that had [missed its renewals](mooncake-name-stays-with-ousted-process.md) made a request of its own, and then one to each member. A registry kept every connection that had been answered.

**Fix.** Callers that want one name share a request until it begins, and another begins every 0.1 s at most while that is unanswered. A registry keeps eight idle connections.
While etcd stalls, each peer that is in use still takes a few for each member.

**Cost.** Such a transfer may wait for the request before its own, for 0.1 s at most.

**Test.** `test_threads_that_ask_a_stalled_etcd_for_one_name_share_their_requests` and `test_a_registry_keeps_few_connections_after_a_burst` in bindings/python/tests/mooncake_timed_test.py, which fail without the fix.
