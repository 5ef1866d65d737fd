# A connected cluster never recovered from a partition

**Status:** fixed.

**Found by** an independent model that tested stress.

**How it showed.** With links a sixth full, 90% of the handoffs failed after one split of 3 s.

**Cause.** Each failure hung up every connection, and each reset dialled every lane and finished every handshake.

**Fix.** [One dial schedule](../one-dial-schedule.md). Behind a queue a reset dials one lane, and keeps to it.

**Test.** `ASplitThatHeals.NorIfAllBeginWithAReset` and `OneSchedule.SoDoesAResetWithWorkBehindIt` in tests/protocol.
