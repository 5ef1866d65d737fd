# Late and lossy lanes hide clear ones that have come back

**Status:** fixed in part. It was never released.

**Found by** `history.FirstContactsKeepTheirTwoSecondsAmongLatePeers`, which failed now and then on busy cores.

**How it shows.** In `peers_stop_beside_a_full_lane`, a contact that begins as the clear lanes return stands still for 1.75 to 2.3 s.

**Cause.** Behind a queue the watch asks the lanes that have been answering, so it did not learn that the others were back. The contact's handshake meanwhile lost packet after packet.

**Fix.** Behind a queue of 50 ms that is not full, a lane that has been dark for a second is asked too.

**What is left.** That episode ran 16 to 24 at a time on an overloaded machine. It broke a rule in 9 of 200 runs before, and in 4 of 172 after: two standstills of 2.08 s, and verdicts after 2.26 and 2.65 s. Those four were not traced. A variant that asked for held work too broke none of 120, but failed `HeldWorkForManyPeers.NorIfThatFollowsAnOutage*`.

**Test.** That history. The rule has no unit test.
