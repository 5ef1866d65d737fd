# A Mooncake peer that had been renewing its lease in a full etcd got no transfers in an outage

**Status:** fixed. It was caused by [an earlier fix](mooncake-half-renewal-reaches-ousted-process.md), and never released.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Etcd had a NOSPACE alarm, and the peer was paused for two seconds. When etcd was later stopped, every transfer to it gave -1.

**Cause.** After a late renewal, a name is safe only once its entry has been written again. So the time that the peer told stood still, as if it were out of touch.

**Fix.** From the second such write that fails, the claim tells the time of the look that showed its own entry. The first is left out, since a claimant that found it dead may be writing just then.

**Test.** `test_nor_because_it_has_renewed_its_lease_in_an_etcd_that_was_full` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
