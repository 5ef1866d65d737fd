# A transfer to a dead Mooncake peer waited for each member of a silent etcd

**Status:** fixed in part: a name that has never been reached waits 2 s for each silent member.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With three members stopped, each transfer after the first gave -1 in 6 s, where four is the most.

**Cause.** The known process had failed, but the call waited for the search for a successor, which gives each member two seconds in turn.

**Fix.** If that process has failed and etcd has left the search unanswered for two seconds, all members are asked at once, for half a second.
The call goes on waiting only if one names a successor. A name that has never been reached still waits for each member.

**Test.** `test_a_dead_peers_verdict_does_not_wait_for_each_member_of_a_silent_etcd` in bindings/python/tests/mooncake_timed_test.py, which fails
without the fix. `test_members_of_etcd_that_hang_fail_no_transfer_to_a_successor` guards against giving up too soon. No test shows what is left.
