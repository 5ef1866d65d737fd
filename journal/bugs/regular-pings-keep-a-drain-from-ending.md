# A `stile ping` once a second kept an idle node's drain from ending

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** The drain blamed ten peers that had all exited.

**Cause.** Each ping's nodes became senders, and each took two seconds to be found gone.

**Fix.** One that first comes during the drain is gone as soon as it has hung up and its ports refuse. The loopback ports of another host's node are no longer dialled.

**Test.** `Maintenance.ADrainEndsThoughNewNodesKeepLookingAtItsDirectory` in tests/operations.
