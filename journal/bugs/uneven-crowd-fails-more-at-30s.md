# In an uneven crowd on a very slow link, more endpoints fail at the limit of 30 s than used to

**Status:** open. It came with the fixes to how a crowded link is shared; [the one for slow senders](slow-sender-makes-others-rest.md) is among them, but which is to blame is not known.

**Found by** independent testing of those fixes.

**How it showed.** A node had links of 10 Mbit/s. One machine sent it 250 trains and eight more sent 4 each, with blocks of 1 MiB, so an even share gives a block in about 80 s. There was no fault.
In two runs of 70 s there were 290 and 278 failures, against 184 and 191 before those fixes. Nearly all had waited over 25 s. Four or five runs shared six cores.
The limit of 30 s is documented, but the peer lives, so this is at the edge of [promise 6](../../docs/promises.md). With 147 trains at 50 Mbit/s none failed, in a run of only 28 s.

**Cause.** Not traced. The suspects are `may_rest` in `Origin::pace_lanes`, by which everybody stops resting at once, and `Crowd::rest_of`.

**Fix.** Nothing has been tried yet.

**Test.** tests/known/uneven-crowd-fails-more-at-30s, which is expected to fail. It shows that work fails at the limit, and not that more does than before.
