# A Mooncake peer that etcd had been answering slowly got no transfers in an outage

**Status:** fixed in part: since 0.3 [a name is a lease](../a-name-is-a-lease.md). An outage no longer matters, but a holder whose every answer takes over a renewal interval is never sure of its name. Mooncake's transfers to it [now go on](x25-flapping-etcd-fails-transfers.md) while three answers fit in the name lease, which `test_nor_if_its_answers_are_slow_but_several_fit_in_the_lease` shows. `connect` still gives `try_again`: a plain successor waits for nothing, and a restore could fit between two answers. What follows describes 0.2.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Etcd answered the peer in 0.46 s, and then stopped. Every transfer to the peer gave -1 until it was back.

**Cause.** The peer waited a whole interval after each slow renewal. So each was late, took four requests, and told its time only after the last. That time could be 4.6 s old, where a sender allows 3.5.

**Fix.** A renewal that has taken long shortens the wait for the next, which is then not late.

**What is left.** With slower answers the time is still too old. Separate programs with the default lease, and etcd stopped just before an answer, showed this: at 0.46, 0.55 and 0.62 s, renewals were at most 1.3 s apart and
every transfer worked. At 0.7 and 0.9 s they were 2.8 s apart, and transfers failed in three outages of four. A claim could tell of each request as it ends, which would move the limit a little; that has not been tried. Once renewals are three seconds apart the name can really be taken, and the transfer must fail.

**Tried, and undone.** A renewal counted as late only after three seconds, when a claimant can really have found it so, and not after two. Answers of 0.7 s then worked, and those of 0.9, 1.1 and 1.4 s failed as before.
That gains a tenth of a second or two, and uses up all the margin that keeps two nodes from having one name. It also broke a test that relies on the entry being written again after two seconds.

**Test.** `test_nor_because_etcd_was_answering_it_slowly` in bindings/python/tests/mooncake_timed_test.py fails without the fix with answers of 0.4 s, and is expected to fail with 1.4 s.
