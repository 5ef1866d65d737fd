# After a restore on one of three machines, writes landed in replaced engines

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** The successors returned after about 4 s, and the replaced engines were sure after 2.

**Cause.** A renewal tried each silent member in turn, so one went unasked for 5 s.

**Fix.** While none answers, a holder asks every member on a new connection once in each interval. After a call that has failed, the next asks all at once.

**What failed.** With only that, one engine of eight was still reached. The restored member's first answer counted as slow, so the next request went to a dead one. A member that has won such a race is now kept.

**Cost.** While etcd is silent, each holder makes up to two requests to each member in an interval.

**Test.** `Silence.AHolderFindsTheOneMemberThatIsRestored` and `SilenceTimed.AMemberThatAloneHasAnsweredIsNotLeftForBeingSlow` in tests/registry.
