# In an outage of etcd, Mooncake writes reached a replaced peer whose last renewal had failed half-way

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer was cut off from etcd and replaced. Eight seconds later etcd hung, and writes to the name returned 0 and landed in the old process, though the sender had been in touch with etcd
all along. It took a renewal of the peer's that failed half-way, as under a NOSPACE alarm, or an etcd that answered the sender in 0.35 s.

**Cause.** Two gaps in [the rule for a silent etcd](mooncake-name-stays-with-ousted-process.md). A claim that has to write its entry again is safe until time zero. If that write failed, the engine published
the zero, which senders take for a process that tells no times. And the sender judged etcd by its own renewals. Those take two to four requests, so a slow etcd passed for an outage,
as did the loss of the sender's own name. With answers of over half a second, the sender did not wait for etcd's word either, so no outage was needed at all.

**Fix.** An engine whose name is no longer safe publishes when it last was. The sender goes by each request of its claim (`NameClaim::watch_requests`): it is out of touch once one has failed, or none has been answered for three seconds.
If etcd has not told it a name's holder within half a second, it goes on only if it is out of touch, or if no successor can have started yet. Otherwise it looks the name up, for as long as that takes.

**Cost.** While etcd takes over half a second for an answer, no peer's renewals are in time, and each transfer waits for two or three answers. One to a peer whose name has expired then fails.
If it is that slow and then fails, [sound peers](mooncake-far-peer-fails-in-outage.md) may get no transfers until it is back.
If etcd hangs, a transfer to a peer that tells no times, or has missed a brief return of etcd, may wait up to three seconds, not half of one.

**Test.** In bindings/python/tests/mooncake_timed_test.py, `test_nor_does_one_whose_last_renewal_failed_half_way`, `test_nor_if_etcd_was_answering_the_sender_slowly` and the three after it fail without the fix.
