# A push with no pages missed a restart, if the earlier ones had pages

**Status:** fixed.

**Found by** an independent model that tested the core under load.

**How it showed.** A sender pushed pages by `host:port`, and the receiver restarted on its port. A push with only a notification then succeeded at the successor, which had never had the pages.

**Cause.** Transfers with pages go by a feeder that is pinned to their handles' owner. Only the feeder for those with no pages told the sender's record of who had answered at an address.

**Fix.** A transfer that succeeds by such an address notes its process there, and one that finds that process gone takes the note back. The next one with no pages [expects it](cancelled-push-hides-a-restart.md).

**What failed.** At first the note was made as a transfer began. An independent model that tried to break that showed that one push with a stale handle then erased the living process, and the next restart was missed.

**Cost.** A transfer with pages by `host:port` formats its address once.

**Test.** `ASenderOfPages.*` in tests/transfers.
