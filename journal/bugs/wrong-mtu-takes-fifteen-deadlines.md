# On a path that passes only small packets, a transfer takes fifteen deadlines to fail, or hangs

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Packets of over 1,400 bytes are dropped on every lane. With `STILE_HOST`, one wrong MTU would do that. A READ is posted. The control drops all packets, and fails in time. Still `PROC` after 65 s with no byte landed, in 6 of 6 runs. Left running, a READ and a WRITE each failed after 150 s, which is beyond vLLM's timeout. With a `send_notif` every 3 s, the READ was still `PROC` after 400 s. A release blocked for 30 s.

**Cause.** The endpoint fails after 30 s, but src/handoff/feeder.cpp:356 counts that as 2 s of silence. The reset succeeds, and it begins again. Any answered notification clears every transfer's count.

**Fix.** The endpoint says that it stalled, and that counts as 30 s. From then on only a batch as large as the one that stood still, or of 64 KiB, is progress.

**Test.** `CountsAStallForAsLongAsItLasted` in tests/transfers/recovery_test.cpp and tests/inbox/recovery_test.cpp. They do not use a real path: the finder's script does, and holds.
