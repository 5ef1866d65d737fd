# While the fabric passed only small packets, gets stood still for over 3 s, again and again

**Status:** fixed in part: on full links, one or two waits in 1,350 still last 3.1 to 3.7 s, in four runs of seven.

**Found by** independent testing of the core on congested links.

**How it showed.** 24 endpoints pulled over a fabric that dropped packets of over 1,000 bytes, beside a sound fallback. Several times in 30 s an endpoint waited more than 3 s.

**Cause.** The fallback joined in only after 2 s without progress, and only for 2 s. So the standstill was paid over and over.

**Fix.** It joins in after 750 ms if each fabric lane has had the work and lost it. From then on the fabric is on probation: until it has delivered more than 2 KiB at once, any work that it loses
brings the fallback in at once (`Dialer::judge_fabric`).

**What is left** has not been traced. With the fabric simply dead the longest wait on those links is 2.5 s, so one more try of the fabric is enough to pass 3 s.

**Cost.** A fabric so congested that all its lanes lose work, with no progress for 750 ms, now shares the work with the fallback for 2 s.

**Test.** `FalseFabric.WhichLosesLargePacketsHoldsTheWorkUpOnceAndNotForLong` in tests/protocol/recovery_test.cpp, which fails without the fix. `HasAllTheWorkBackOnceItIsMended` guards the other side.
What is left is shown, in about half of its runs, by tests/known/broken-mtu-stops-gets, which is expected to fail.
