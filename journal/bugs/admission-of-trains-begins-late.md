# On a slow link, the admission of trains begins late

**Status:** open.

**Found by** [measuring admission's targets again](../what-a-full-queue-is.md#the-targets-once-more).

**How it shows.** `stile-bench scenario overload --limit bytes --link-mbit 200` has eight ranks on each of two machines, and a new endpoint for each block of 2 MiB. At twice the link, 32 to 37% of it completed blocks in the second half of ten seconds. At five times, 8 to 21% did.
Nothing failed. There were 47 to 219 dials for each handoff that ended, so far too many trains were at work at once. ea3e00eb does the same, and [an earlier commit](../the-clock-is-the-peers.md#the-scenes) had 106% and 92%.

**Cause.** Dials were not being lost, so a node set no limit until it had over twelve blocks of its own at work. In a trace of one node that came five seconds into the surge, when eight nodes had about a hundred between them. Trains that have begun are never held, so those shared the link, and each took ten seconds.
The window was then one, as it should be. The other suspect, [the rule on idle links](admission-starves-cold-trains.md), did not act in the samples that were read.

It passes. In one run of 20 s, 4 to 13 handoffs ended in each of the first eleven seconds, of 24 that the links can carry. The second half then had 115%, and the whole 73%. On the scene's usual 500 Mbit/s, one run had 100% and 91%.

**Not changed.** A lower threshold would have a node hold its trains [behind a queue that others keep](foreign-queue-holds-work.md), and the two cannot be told apart from one node. That trade was not measured.

**Test.** None shows it. `CongestionRateTimed.SoDoBlocksAtTwiceItsBytes` passes, with four ranks on 100 Mbit/s for 16 s.
