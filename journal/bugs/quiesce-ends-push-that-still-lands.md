# With final failures, `quiesce()` ended a push whose bytes then landed

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** One thread waited for a push to a paused receiver, and another called `quiesce()`. The first got `cancelled` at once, and the page was written 450 ms later.

**Cause.** `Feeder::quiesce` let its barrier wait in the pushes' place, as if only its own caller could see them end.

**Fix.** It abandons each push as `abandon()` does, and no longer has a rule of its own.

**Test.** `AFinalFailureTimed.NorIfAnotherThreadQuiesces` in tests/transfers.
