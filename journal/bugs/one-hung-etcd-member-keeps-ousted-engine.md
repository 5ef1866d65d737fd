# One hung member of etcd was enough for Mooncake writes to land in an ousted process

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** A peer hung, and a successor took its name. As the first woke, the follower that the sender was using hung. For
two seconds, writes gave 0 and landed in the old process.

**Cause.** The sender [waits half a second for etcd](mooncake-name-stays-with-ousted-process.md), but a registry gives each member two seconds.
So only one was asked.

**Fix.** After a tenth of a second, the sender asks every member at once, and takes the first answer.

**Test.** `test_one_member_of_etcd_that_hangs_does_not_keep_a_sender_with_an_ousted_peer` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
