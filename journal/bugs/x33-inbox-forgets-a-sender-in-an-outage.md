# One sender made an inbox forget another

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** It got `peer_restarted`.

**Cause.** Closed outboxes pushed its stream out.

**Fix.** The process with most streams loses one first.

**Test.** `AFullTable.LetsNoProcessPushAnotherOut` in tests/inbox.
