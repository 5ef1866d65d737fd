# A handler that revoked a region just after an add deadlocked

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** `revoke()` never returned, and the call had no outcome.

**Cause.** The add's pin lasted until the session's lock was freed, so the handler waited for its own thread.

**Fix.** The session lets go of that pin before any handler runs.

**Test.** `Handlers.MayRevokeTheRegionOfAnAddJustAhead` in tests/calls.
