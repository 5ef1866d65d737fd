# With many threads sending to a dead Mooncake peer, one call could take 10 to 20 s

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With 128 threads, over a third of the calls took more than 5 s.

**Cause.** Threads queued at a lock for the name, which is not fair. One that had just failed took it again, for another two
seconds, ahead of those that waited.

**Fix.** There is no lock. A call joins a search that has not yet begun, or starts one, and searches overlap. The longest of
1,536 calls then took 2.1 s.

**Cost.** A search has a thread. While callers keep coming for a name that does not answer, ten begin each second.

**Test.** `test_no_thread_waits_longer_for_a_dead_peer_because_others_keep_trying` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
