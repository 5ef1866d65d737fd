# A push with no pages missed a restart, if the earlier ones had pages

**Status:** fixed.

**Found by** an independent model that tested the core under load.

**How it showed.** A sender pushed pages by `host:port`, and the receiver restarted on its port. A push with only a notification then succeeded at the successor, which had never had the pages.

**Cause.** Transfers with pages go by a feeder that is pinned to their handles' owner. Only the feeder for those with no pages told the sender's record of who had answered at an address.

**Fix.** A transfer by such an address notes its handles' owner there. The next one with no pages expects that process, unless its own feeder knows one, or a transfer to that process has failed since.

**Cost.** A transfer with pages by `host:port` formats its address once. A sender that has heard of a restart by such a transfer, and then rests for a minute, hears of it once more.

**Test.** `ASenderOfPages.*` in tests/transfers.
