# A `stile ping` once a second kept an idle node's drain from ending

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** The drain blamed ten peers that had all exited.

**Cause.** Each ping's nodes became senders, and each took two seconds to be found gone.

**Fix.** One that first comes during the drain is gone as soon as it has hung up by itself, like one that comes just after. The loopback ports of another host's node are no longer dialled.

**What failed.** The first fix also wanted its ports to refuse. An independent model that tested it found that a client every 15 s from behind a firewall then kept the drain from ending.
The second let a latecomer go even if it had said that it had work, so a reset of its connections ended the drain under its push. Another independent model found that. One that has ever been busy is now waited for like any sender (`Maintenance.AndForALatecomersThoughItHangsUp`).

**Test.** `Maintenance.ADrainEndsThoughNewNodesKeepLookingAtItsDirectory` and `AndThoughNothingAnswersAtTheirPorts` in tests/operations.
