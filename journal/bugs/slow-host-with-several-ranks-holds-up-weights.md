# One host with several ranks and a poor link holds up, or fails, the sound receivers behind it

**Status:** fixed in part.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** Eight ranks of one host stood first in the line, and its link fell from 200 to 8 Mbit/s. Two sound hosts behind it still ran after 35 s. If it took in only small packets, they failed.

**Cause.** Only the first rank lagged. The others share its card, so their trials lost, or seemed to prove that the seed's link was full. The first sound member was too far from the bottleneck ever to try. And a starved member's search was content to be referred back to its own place.

**Fix.** The first member of another host makes its own trial, whatever the ranks found. One that lags behind a host tries the member above all of its ranks. And a member that has had nothing for half its timeout asks as a guest. The sound hosts now finish in 3 s.

Handing the turn on after each lost trial was rejected: a rank's trial looks just like one at a seed whose link is full, so every healthy line would try at every member.

**Cost.** A healthy line of hosts with several ranks makes two trials at its seed, and not one. Ranks that each have their own IP addresses, as pods do, are not known to share a card. Eight of them still set the pace of those behind, unless nothing lands at all (`AFleetKnownIssue.IsHeldBackByPodsThatShareAPoorCard`).

**Test.** `AFleet.PassesAMachineWhoseRanksShareAPoorCard` and `AFleet.GoesRoundALineThatStandsStillBeforeItsTimeIsUp` in tests/weights/fleet_test.cpp.
