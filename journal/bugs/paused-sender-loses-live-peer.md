# A sender that is paused for a minute loses its notifications to a live peer, and is told that the peer was replaced

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** A sender with a READ and three `send_notif` under way is stopped for 55 s. Meanwhile the peer's card loses its carrier for 2 s. Both use `STILE_HOST`, as engines.md shows. The control has the pause alone. The three notifications never arrive, and the READ raises `nixlRemoteDisconnectError`. 5 of 5 runs. The manual says that one failed transfer ends vLLM.

**Cause.** The peer forgets the session 40 to 50 s after its connections go, and the endpoint gives `peer_restarted`. src/handoff/feeder.cpp:347 then fails every transfer, and src/nixl/messenger.cpp:149 drops the queue. Yet pages can be sent again, and the node's ledger still knows which notifications arrived.

**Fix.** The endpoint records that the same process had forgotten its session. The feeder then resets and goes on. The peer's ledger keeps notifications from arriving twice.

**Test.** `ALivingPeer.ThatHasForgottenItsSenderStillGetsEverythingOnce` in tests/transfers/process_test.cpp.
