# One stale key made all of a sender's sound WRITEs fail

**Status:** fixed. [A fix](nixl-tells-a-half-right-key-from-a-wrong-one.md) caused it, and no release had it.

**Found by** an independent model that tested that fix.

**How it showed.** A NIXL sender kept 16 WRITEs going to 64 regions, 2 ms away. It once used a key that had been revoked 33,000 revocations before, or a revoked grant's. Its rate fell from 2,700 a second to none, and stayed there.

**Cause.** A wrong key ended its sender's tickets. The sound puts that were on their way then looked like more guesses, and ended the tickets of the repeats, whose puts ended the next. They cannot be told from guesses, since the sender would learn by that whether the upper half of a key is right.

**Fix.** Only a process that has yet to write loses tickets. And its 1st, 2nd, 4th, 8th ticket and so on each outlast wrong keys until the next is given. One of them soon lasts a round trip, and its put ends the matter.

**Not chosen.** To keep that ticket for a fixed time needs a guess at the longest round trip. To have the writer drain its flight would not help 0.4.0.

**Test.** `TicketedWrites.AWriterThatHasAKeyLosesNoTicketByAWrongOne`, `AHoldersTickets` and `AStrangersTickets.SoonServe…` in tests/node.
