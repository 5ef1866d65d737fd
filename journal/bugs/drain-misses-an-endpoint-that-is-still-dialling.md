# A sender told a drain that it had no work, while a new endpoint of its own was still dialling

**Status:** fixed in part: only if the address has one of the sockets that the draining node advertises.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A sender opened an endpoint for each request, by an address with no incarnation, while two lanes were dark. After 6 of 36 drains that succeeded, an accepted put failed with `peer_failed`.

**Cause.** Work that had met no process was counted for none, since it could not be the reason why its node was asked. But another endpoint can be.

**Fix.** Such work counts for any peer that has one of the sockets which it dials. Endpoints, outboxes and transfers share that rule.

**What is left.** An address that reaches the node by a proxy, or by another of its host's addresses, is not recognised. That work fails with an error, like that of [a sender that has never connected](../../docs/maintenance.md).

**Test.** `AFirstContactByPort.*`.
