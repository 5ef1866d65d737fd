# After a sender's pause, all its transfers fail with `peer_restarted` from a live peer

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A sender with four pushes, of deadline 600 s, is paused for 55 s. Meanwhile its connections are reset once, as by a flap. All four fail with `peer_restarted`, which says to "get a fresh address and handles". The receiver never stopped. 3 runs of 3.

**Cause.** The receiver forgets a session 40 s after its last connection, and the endpoint then gets `peer_restarted`. `Feeder::handle_failure` takes any error but `peer_failed` as final, for every transfer to that peer. The outbox knows better: "A node that has only forgotten the endpoint says peer_restarted too. A reset tells them apart" (inbox/block_sender.cpp:261).

**Fix.** The endpoint records that the same process had forgotten its session. The feeder then resets and goes on. The peer's ledger keeps notifications from arriving twice.

**Test.** `ALivingPeer.ThatHasForgottenItsSenderStillGetsEverythingOnce` in tests/transfers/process_test.cpp.
