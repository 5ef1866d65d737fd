# A transfer to a restarted Mooncake peer waited for each member of a silent etcd

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer was started again on its port, and three members were stopped. Each write gave -1 after 6 s, where four is the most.

**Cause.** The search was cut short only if the known process had been silent, not if another had answered in its place.

**Fix.** [The search itself is bounded](mooncake-dead-peer-waits-for-silent-etcd.md) now, whatever has become of that process. It takes 2.5 s.

**Test.** `test_a_name_that_was_never_reached_does_not_wait_for_each_member_of_a_silent_etcd` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
