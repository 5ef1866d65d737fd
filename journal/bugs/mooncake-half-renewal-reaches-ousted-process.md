# In an outage of etcd, Mooncake writes reached a replaced peer whose last renewal had failed half-way

**Status:** fixed in part: it still happens if etcd was answering the sender in over half a second, or the sender has lost its own name.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer was cut off from etcd and replaced. Eight seconds later etcd hung, and writes to the name returned 0 and landed in the old process, though the sender had been in touch with etcd
all along. It took a renewal of the peer's that failed half-way, as under a NOSPACE alarm, or an etcd that answered the sender in 0.35 s.

**Cause.** Two gaps in [the rule for a silent etcd](mooncake-name-stays-with-ousted-process.md). A claim that has to write its entry again is safe until time zero. If that write failed, the engine published
the zero, which senders take for a process that tells no times. And renewals that came over two seconds apart counted as an outage, even if every one had worked.

**Fix.** An engine whose name is no longer safe publishes when it last was. Renewals may be three seconds apart, if none has failed between them.

**What is left.** With answers of over half a second, renewals are further apart than that. To count those too was considered and not done: a sound peer's renewals are then as late, and the sender does not wait so long
for etcd's word, so transfers to sound peers would fail whenever etcd was slow. With answers of 0.15 to 0.5 s, the sender's next renewal may end up to four seconds after the successor's `initialize`, and an outage before that hides it.
A sender whose own name is taken has no renewals to go by; that is from reading the code.

**Test.** `test_nor_does_one_whose_last_renewal_failed_half_way` and `test_nor_if_etcd_was_answering_the_sender_slowly` in bindings/python/tests/mooncake_timed_test.py, which fail without the fix.
The latter is expected to fail with answers of 0.8 s.
