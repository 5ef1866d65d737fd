# A transfer to a dead Mooncake peer waited for each member of a silent etcd

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With three members stopped, each transfer after the first gave -1 in 6 s, where four is the most.

**Cause.** The known process had failed, but the call waited for the search for a successor, which gives each member two seconds in turn.

**Fix.** If etcd has left a search unanswered for half a second, all members are asked at once. The search goes on with the first that answers, or fails when each has had its two seconds.
So it is too for a name that has never been reached, which an earlier fix had left out.

**Test.** `test_a_dead_peers_verdict_does_not_wait_for_each_member_of_a_silent_etcd`, `test_a_name_that_was_never_reached_does_not_wait_for_each_member_of_a_silent_etcd` and the one after it, in
bindings/python/tests/mooncake_timed_test.py, fail without the fix. `test_members_of_etcd_that_hang_fail_no_transfer_to_a_successor` guards against giving up too soon.
