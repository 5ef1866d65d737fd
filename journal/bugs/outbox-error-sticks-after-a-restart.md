# After a restart, an outbox with no incarnation failed for ever

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** An agent restarted with its first port and three new ones. Every later block gave `peer_restarted`, while a new outbox worked. Transfers that only notify stuck too.

**Cause.** The successor was only presumed, so calls to it were refused until one of its handles was used. An outbox gets handles only by a call.

**Fix.** When a call is refused for that reason, `Recovery` has the endpoint judge its peer as a new one would, once for each successor.

**Test.** `ATypedOutbox` in tests/inbox/recovery_test.cpp, and `ATypedAddress` in tests/transfers/recovery_test.cpp.
