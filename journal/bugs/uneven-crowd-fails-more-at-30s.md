# In an uneven crowd on a very slow link, more endpoints fail at the limit of 30 s than used to

**Status:** fixed in part: about a quarter as many fail, which is fewer than before the fixes that had made it worse.

**Found by** independent testing of those fixes.

**How it showed.** A node had links of 10 Mbit/s. One machine sent it 250 trains and eight more sent 4 each, with blocks of 1 MiB, so an even share gives a block in about 80 s. There was no fault.
In two runs of 70 s there were 290 and 278 failures, against 184 and 191 before those fixes. Nearly all had waited over 25 s. Four or five runs shared six cores.
The limit of 30 s is documented, but the peer lives, so this is at the edge of [promise 6](../../docs/promises.md). With 147 trains at 50 Mbit/s none failed, in a run of only 28 s.

**Cause.** Rests ended when they were needed most. Once an endpoint's work had waited 15 s, [none of its lanes rested](rests-use-up-the-time-to-make-progress.md), and here over half of the crowd had waited that long.
And a lane's rest ended if it was unheard for 300 ms, though a full queue drops probes too. So the busy machine launched four times what the links could carry, and over nine tenths of it were reissues. `Crowd::rest_of` made no difference.

**Fix.** After 15 s only the oldest piece waits for no rest. And a rest holds for as long as its lane works. Probes that go unanswered lead to a failover as ever.

| Failures in 60 s, with two runs at once on four cores | Each run |
|---|---|
| As it was | 142, 164, 176 |
| Without the rule of 15 s, as before those fixes | 118, and 121 without `rest_of` too |
| Now | 34, 48 |

Six runs at once hide the bug, since time for which a node is starved does not count.

**Cost.** None was seen. Work that waits behind a lost piece now rests as the others do.

**What is left.** The first windows leave before there is a crowd, and take a minute of these links. A rest is at most 8 s, where an even share needs 15. So the queues stay full, and connections are replaced in mid-piece.
Waiting half a rest longer before calling a lane late cut the replacements to a third, but twice as many endpoints failed.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** `Resting.ButWhatFollowsThatPieceStillRests` and `GoesOnThoughItsProbesAreLost` in tests/protocol/crowd_test.cpp, which fail without the fix. `DoesNotKeepWorkFromTheFallbackWhenTheFabricDies` guards the other side.
What is left is shown by tests/known/uneven-crowd-fails-more-at-30s, which is expected to fail.
