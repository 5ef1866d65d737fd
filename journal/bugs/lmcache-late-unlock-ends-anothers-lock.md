# An LMCache reader that outlived its lock ended another reader's

**Status:** fixed.

**Found by** an independent model that read the guards.

**How it showed.** From reading `TTLLock` and the adapter, and on a stand-in. A's lock expires, B takes a new one, and A's unlock brings the count to 0. The owner may then reuse the pages under B's READ, which B takes for a hit.

**Cause.** The owner only counts its readers, and the P2P adapter unlocks however late it is.

**Fix.** The guard sends no unlock for a lock that has expired by its own clock. If others have kept that lock alive, it then lasts one more TTL.

That left an unlock that is held up on its way, which LMCache's client does for as long as the owner is out of reach. So the owner's guard numbers each lookup by its own clock, from a random origin. An unlock carries the span of that clock in which it counts, as one more key, and is dropped outside it. So is one for an earlier process at that address.
With whole servers of 70319cd, a TTL of 12 s and an outage of 13.5 s, the late unlock ended another reader's four locks before this, and none after. That is one run of each. 0.5.9 and 0.6.0 have the same hooks, by reading.

**What was not chosen.** To send no unlock keeps every page for 300 s. To have the owner match unlocks to its oldest lock needs no message, but after one lost unlock it would drop every later one for that key.

**Cost.** One more key in an unlock. If its oldest lock has expired, its other locks wait for their TTL.

**An owner that was paused** between its check and LMCache's unlock still ended another's. Now each key is judged again as the manager comes to it, under the manager's own lock, which every new read lock needs too. That loop is the same in 0.5.9, 0.6.0 and 70319cd, by reading; this part has run only on the stand-in.
A second lock around the manager's calls was not built: `ShadowL1Manager` would take the two in both orders.

**What is left.** Both servers need this guard.

**Test.** `test_a_lock_that_has_expired_is_not_ended_again` and the three after it, on stand-ins, in bindings/python/tests/lmcache_locks_test.py.
