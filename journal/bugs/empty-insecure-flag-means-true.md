# `stile agent --insecure=` turned `insecure` on

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With an unset variable for the value, the agent listened beyond loopback with no key.

**Cause.** The parser takes an empty value for the bare flag.

**Fix.** It is refused as bad usage.

**Test.** `Agent.DoesNotTakeAnEmptyValueForLeaveToRunWithoutAKey` in tests/tools.
