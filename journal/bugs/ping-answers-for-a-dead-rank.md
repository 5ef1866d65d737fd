# `stile ping --config` answered itself for a dead rank

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Four lanes `ok` whenever ping drew the dead rank's port. With the range full, it failed for a healthy peer.

**Cause.** Its own nodes kept the file's `ports`.

**Fix.** They listen on ports that the kernel picks.

**Test.** `Ping.TakesNoneOfThePortsOfTheRanksWhoseSettingsItHas` in tests/tools.
