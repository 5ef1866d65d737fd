# After a restore of etcd, a first Mooncake write landed in a process that had lost the name

**Status:** fixed in part: only if that process knows of its loss. If it does not, fixed in part.

**Found by** independent testing of the Mooncake engine.

**How it showed.** An engine lost its name to a successor, and lived on. Etcd was restored from an earlier backup. A sender's first write to the name returned 0,
and landed in the old process, though that one said in its answer that it had been ousted.

**Cause.** The sender heeded that answer only from a process that it knew already. One that a search had just found was taken on etcd's word.
`Registry::connect` had the same fault, since only a node that had [released](restore-leads-name-to-node-that-released-it.md) a name said so.

**Fix.** A claim that finds its name taken lists it as released, until it writes its entry again. So `connect` gives `peer_restarted`, and tries on until its timeout. A sender with etcd also fails any transfer or probe
whose opening question is answered with "ousted", which is all that an engine of the last release says.

An old process that is still cut off from etcd does not know. But its successor takes the name back at its next renewal. So until etcd has been answering a sender's own claim for three seconds after an outage, a search waits, and then looks again.
Nor does etcd's word in that time speak for a known process that had missed its renewals before the outage. If that process is the first to renew, it would speak for itself, so an engine calls its name safe only from two seconds after an outage.

**What is left.** The old process does not know, and
- the successor is paused or cut off from etcd for those seconds, or is of an earlier release. In the first two cases the sender, the old process and etcd get the same messages as if there had never been a successor, and then the write must succeed;
- or the sender does not notice the outage, which fell between two of its renewals or before its start, or was a silence of under three seconds; or the old process tells no times, or is of the last release and renews first;
- or the sender knows it, and was itself [out of touch with etcd](mooncake-name-stays-with-ousted-process.md) as the successor came.

`Registry::connect` does not wait: the node that calls it may have no claim, and so know nothing of an outage.

**Cost.** For three seconds after a sender's outage of etcd, or its pause of over three seconds, its first transfer to a new or restarted peer waits. For two seconds after a peer's, each transfer to it asks etcd. Finding a restarted peer takes one more round trip.

**Test.** `RestoredBackup.NorToOneThatKnowsThatItHasLostIt` in tests/registry/names_test.cpp, and `test_a_process_that_knows_that_it_has_lost_its_name_gets_nothing` and
`test_one_that_does_not_know_gets_nothing_before_the_successors_renewal` and the one after it in bindings/python/tests/mooncake_restore_timed_test.py, fail without the fix.
`test_nor_one_that_does_not_know_while_its_successor_is_cut_off_from_etcd` there is expected to fail.
