# One sender on slow links of its own made every other peer rest, though the target's link was idle

**Status:** fixed in part: a sender that is itself slow still rests for a piece of each machine in a crowd, though it does not share their queue.

**Found by** independent testing of the core, soon after targets began to [share out a crowded link](../../docs/internals/protocol.md#a-crowded-link).

**How it showed.** A machine with cards of 20 Mbit/s ran 200 trains to a target. Another, 5 ms away on fast links, needed over 12 s for a block that had taken 0.05 s.

**Cause.** The target named one rest to everybody. The only way out was for a lane to deliver a piece in under 5 ms, round trip included.

**Fix.** The target keeps each connection's lead over the pace of a trickle, which allows for its round trip. One that has been prompt is named no rest (`Crowd::Member::is_apart`).

That left those who are slow by themselves: beside the 200 trains, a block on links of 5 Mbit/s took 2.8 s, where it had taken 1.3 before there were rests. So the target also counts the crowd by machine.
Another machine counts for no more connections than one's own has (`Crowd::rest_of`), since the rest of them may be queueing for its own link. That block takes 1.3 s again.

Two other cures failed in the simulator's siege, where none of 150 seeds had. Resting only those that had trickled made work stand still in 55. Allowing for the round trip at the origin did in 10 or 11.

**Cost.** Some that are behind the queue are prompt by luck, and send a window before they rest again. [Work stands still](work-stands-still-on-a-full-link.md) for a second in 7 of 450 of the siege's seeds, where it did in about one of 500.

On a link that really is crowded, a machine with few trains now gets more for each than a machine with many.

**What is left.** The target cannot see whose queue makes a connection late. So until it has a lead of four pieces, one that has been late gets about what the crowd's average machine does. That is too little
where dozens of machines are behind one slow link that is not the target's. If the crowd comes from 64 addresses or more, or the sender shares its address with it, all connections rest alike.

Undoing rests would cure that, and was weighed. Without them work stands still in a third of the siege's seeds, and with them in about one of 60. In [an uneven crowd](uneven-crowd-fails-more-at-30s.md)
the release that has none failed 393 times in 70 s, and this one under 50 in 60 s. What is left here only slows a sender, so rests stay.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** `BesideACrowd.OneWhosePiecesComePromptlyIsNamedNoRest` and `AHiccupIsForgivenButNotAQueue` in tests/protocol/crowd_test.cpp, which fail without the fix. So do `OneThatIsSlowByItselfWaitsForOnePieceOfABusyMachine`
and `CrowdOnALink.AQuietMachineRestsForOnePieceOfEachBusyOne`. `KnownIssueOneThatIsSlowByItselfRestsWithACrowdOfManyMachines` shows what is left.
