# A holder tried its dead idle connections one by one, until its name expired

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** After its connections were cut silently, `connect` failed for 18 s.

**Cause.** Eight idle connections were kept, and a request that timed out closed only its own.

**Fix.** A request that fails, or is overtaken by one on a new connection, closes them all.

**Test.** `SilenceTimed.OneDeadConnectionTakesTheIdleOnesWithIt` in tests/registry.
