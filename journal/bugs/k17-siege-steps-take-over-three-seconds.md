# With 96 trains into one node, blocks and the node's own gets wait 5 to 10 s

**Status:** open.

**Found by** the long history check on congested links, and shown again by independent testing of the core.

**How it showed.** 96 endpoints each kept two 2 MiB blocks going to a node whose links had 200 Mbit/s each, with no fault. About 4 blocks in 10 took over 3 s, and the longest 5 to 9 s.
So did every one of that node's own gets of 3 MiB, at up to 10.5 s. With 8 trains the longest wait was 0.95 s. No answer was wrong, and bytes kept moving: a train that reported
each 64 KiB waited 1.5 s at most, and a lone add 0.09 s. `./dev history --congested` fails for this.

**Cause.** Nothing limits how many trains are on a link. Each keeps at least 256 KiB in flight, and the room that a target grants goes by the connections that wait for its thread,
not for its link. So TCP shares the link a hundred ways, and unevenly. An even share alone would take 2.7 s for a block.

**Fix.** None, and no cure has been tried since this testing. [Earlier attempts](../a-siege-without-turns.md), with smaller windows and fewer lanes, did not meet the limits.
The next thing to try is for the target to share out its link, through the room that it already names to each origin. Where arithmetic shows that no schedule can meet a limit,
that rule should give way to one as strict, in terms of an even share and of bytes that never stand still.

**Test.** tests/known/siege-steps-take-over-three-seconds, which is expected to fail.
