# Late and lossy lanes hide clear ones that have come back

**Status:** fixed in part. It was never released.

**Found by** `history.FirstContactsKeepTheirTwoSecondsAmongLatePeers`, which failed now and then on busy cores.

**How it shows.** In `peers_stop_beside_a_full_lane`, a contact that begins as the clear lanes return stands still for 1.75 to 2.3 s.

**Cause.** Behind a queue the watch asks the lanes that have been answering, so it did not learn that the others were back. The contact's handshake meanwhile lost packet after packet.

**Fix.** Behind a queue of 50 ms that is not full, a lane that has been dark for a second is asked too.

That episode then broke a rule in 4 of 172 runs, where it had in 9 of 200. A variant that asked for held work too broke none of 120, but failed `HeldWorkForManyPeers.NorIfThatFollowsAnOutage*`.

**More causes.** These came from traces of some 700 more runs, 24 to 36 at a time on twelve cores.

| What happened | Now |
|---|---|
| A contact's second lane failed too, and it waited eight round trips and 400 ms | Each untried lane gets one dial without that |
| It chose a late, lossy lane if a prompt one had answered last | It passes that over |
| Each new question on its own dark lane made it wait again, so `the_fabric_fails_behind_a_queue` took up to 1,668 of its 1,750 ms | Only the first counts: 1,555 ms, and 1,627 on busier cores |
| Admission saw a jam, and gave a message 3 s of grace beside two clear lanes | A prompt answer on any lane ends a grace of over 500 ms |
| A killed peer's host refused every lane, and the verdict came early | [Fixed](lost-lanes-took-their-signs-along.md) |
| Verdicts came after 2.25 to 2.49 s, three times. A stopped or dead peer's kernel had retransmitted old answers, up to 380 ms after the work began | The test was wrong. Promise 6 counts from the last answer, and so do the other histories. This one now records new bytes, and counts from those for an endpoint that is older than its work |

**What is left.** Two runs that had no trace stood still for 2.0 and 2.1 s. In one, on a starved machine, the test's own queue had grown to 550 ms. In the other, contacts with one host began as its two lanes were cut, and no lane was clear. That may be the same grace, which would still hold there.
With every change, 52 whole runs at 26 at a time broke no rule, and the longest standstill was 1,613 ms.

**Test.** That history, `AContactBehindAStandingQueue.*`, `AFirstContactOnADeadLane.PassesOver*` and `WorkInAJam.*`.
