# One sender on slow links of its own made every other peer rest, though the target's link was idle

**Status:** fixed in part: a sender that is itself slow, or late with its first pieces, still rests with a crowd whose queue it does not share.

**Found by** independent testing of the core, soon after targets began to [share out a crowded link](../../docs/protocol.md#a-crowded-link).

**How it showed.** A machine with cards of 20 Mbit/s ran 200 trains to a target. Another, 5 ms away on fast links, needed over 12 s for a block that had taken 0.05 s.

**Cause.** The target named one rest to everybody. The only way out was for a lane to deliver a piece in under 5 ms, round trip included.

**Fix.** The target keeps each connection's lead over the pace of a trickle, which allows for its round trip. One that has been prompt is named no rest (`Crowd::Member::is_apart`).

Two other cures failed in the simulator's siege, where none of 150 seeds had. Resting only those that had trickled made work stand still in 55. Allowing for the round trip at the origin did in 10 or 11.

**Cost.** Some that are behind the queue are prompt by luck, and send a window before they rest again. [Work stands still](work-stands-still-on-a-full-link.md) for a second in 7 of 450 of the siege's seeds, where it did in about one of 500.

**What is left.** The target cannot see whose queue makes a connection late. One that has been late needs a lead of four pieces, and rests until it has that.

**Test.** `BesideACrowd.OneWhosePiecesComePromptlyIsNamedNoRest` and `AHiccupIsForgivenButNotAQueue` in tests/protocol/crowd_test.cpp, which fail without the fix. `KnownIssueOneThatIsSlowByItselfRestsToo` shows what is left.
