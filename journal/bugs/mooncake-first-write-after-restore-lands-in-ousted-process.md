# After a restore of etcd, a first Mooncake write landed in a process that had lost the name

**Status:** fixed in part: since 0.3 [the later claim wins](../the-later-claim-wins.md) and [a name is a lease](../a-name-is-a-lease.md). [It is left](restore-leads-name-to-replaced-node.md) if the successor stays out of touch with etcd after its predecessor is back. What follows describes 0.2.

**Found by** independent testing of the Mooncake engine.

**How it showed.** An engine lost its name to a successor, and lived on. Etcd was restored from an earlier backup. A sender's first write to the name returned 0,
and landed in the old process, though that one said in its answer that it had been ousted.

**Cause.** The sender heeded that answer only from a process that it knew already. One that a search had just found was taken on etcd's word.
`Registry::connect` had the same fault, since only a node that had [released](restore-leads-name-to-node-that-released-it.md) a name said so.

**Fix.** A claim that finds its name taken lists it as released, until it writes its entry again. So `connect` gives `peer_restarted`, and tries on until its timeout. A sender with etcd also fails any transfer or probe
whose opening question is answered with "ousted", which is all that an engine of the last release says.

An old process that is still cut off from etcd does not know. But its successor takes the name back at its next renewal. So until etcd has been answering a sender's own claim for three seconds after an outage, a search waits, and then looks again.
Nor does etcd's word in that time speak for a known process that had missed its renewals before the outage. If that process is the first to renew, it would speak for itself, so an engine calls its name safe only from two seconds after an outage.

The sender may have missed the outage: it fell between two of its renewals, or before its start. But the old process then tells that it has not renewed for long. So if that is five seconds or more, and etcd has not vouched for it in the last two, a search waits two seconds and looks again, whatever the sender has seen of etcd.

**What is left.** The old process does not know, and

| Case | Why no fix is possible |
|---|---|
| The successor is paused or cut off from etcd for those seconds, or is of 0.2.0 or before, and so does not take its name back | The sender, the old process and etcd get the same messages as if there had never been a successor, and then the write must succeed |
| The old process is of 0.2.0, and renews first. Or it is of wire version 5 | It says that its name is safe, or nothing, just as a sound one does, and cannot be changed. Only a wait before every first transfer would help, and with wire version 5 a call that takes half a second must fail |
| The sender knows it, and was itself out of touch with etcd as the successor came | See [the partition](mooncake-name-stays-with-ousted-process.md) |
| The caller is `Registry::connect` | At that moment etcd and the node say what they would if there had been no successor. Only the successor's next renewal can show one, which may be hours away with a long lease, and `connect` may overrun its timeout by two seconds |

A `connect` that waited two seconds for a node that says it is overdue would narrow the last case, for the default lease. Nodes do not tell that, and it was not built.

**Cost.** For three seconds after a sender's outage of etcd, or its pause of over three seconds, its first transfer to a new or restarted peer waits. For two seconds after a peer's, each transfer to it asks etcd. Finding a peer by etcd takes one more round trip. A peer that has not renewed for five seconds, and that the sender has not just used, keeps a transfer waiting for two. One that etcd takes about a second to answer always looks like that. A first transfer fails if the name expires during the wait.

**Test.** `RestoredBackup.NorToOneThatKnowsThatItHasLostIt` in tests/registry/names_test.cpp, and `test_a_process_that_knows_that_it_has_lost_its_name_gets_nothing` and
`test_one_that_does_not_know_gets_nothing_before_the_successors_renewal` and the two after it in bindings/python/tests/mooncake_restore_timed_test.py, fail without the fix.
`test_nor_one_that_does_not_know_while_its_successor_is_cut_off_from_etcd` there is expected to fail.
