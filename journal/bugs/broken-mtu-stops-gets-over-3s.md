# While the fabric passed only small packets, gets stood still for over 3 s, again and again

**Status:** fixed in part: on full links, about one wait in 20,000 still lasts 3.0 to 3.7 s.

**Found by** independent testing of the core on congested links.

**How it showed.** 24 endpoints pulled over a fabric that dropped packets of over 1,000 bytes, beside a sound fallback. Several times in 30 s an endpoint waited more than 3 s.

**Cause.** The fallback joined in only after 2 s without progress, and only for 2 s. So the standstill was paid over and over. And any number of reissued gets could queue on it, ahead of the oldest.

**Fix.** It joins in after 750 ms if each fabric lane has had the work and lost it. From then on the fabric is on probation: until it has delivered more than 2 KiB at once, any work that it loses
brings the fallback in at once (`Dialer::judge_fabric`). A slow lane is asked for no more replies than it will soon deliver (`Striper::is_full`).
That last took the waits of over 3 s from 7 in three runs of 50 s to 2, and those of over 2.5 s from 22 to 10.

**What is left.** With the fabric simply dead the longest wait on those links is 2.5 s, where an even share gives 0.5 s. So most of it is TCP's uneven sharing among the replies, and one try of the fabric is enough to pass 3 s.
Giving the fallback first claim on reissues during probation changed nothing, with the bound or without: 4 such waits in four runs, and 8 in three.
What has not been tried is [rests](../../docs/internals/protocol.md#a-crowded-link) for gets, which their origin would have to name.

**Cost.** A fabric so congested that all its lanes lose work, with no progress for 750 ms, now shares the work with the fallback for 2 s.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** `FalseFabric.WhichLosesLargePacketsHoldsTheWorkUpOnceAndNotForLong` in tests/protocol/recovery_test.cpp, which fails without the fix. `HasAllTheWorkBackOnceItIsMended` guards the other side.
What is left is shown by tests/known/broken-mtu-stops-gets, which is expected to fail.

**In 0.4.** The scene showed in 1 run of 9, with one wait of 3.53 s. In the others the longest wait was 2.2 to 2.9 s, which is too near its 3 s to be required. [The old scenes](../requiring-the-old-scenes.md) has the method.
