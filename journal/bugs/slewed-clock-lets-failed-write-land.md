# While a receiver's clock was slewed, a released or failed write landed afterwards

**Status:** fixed at the sender, whatever its peer's release. A sender of an earlier release still has it.

**Found by** an independent model that tested public reports.

**How it showed.** A receiver's clock was slowed by 83,333 ppm, as chrony does by default, and the receiver was paused under a NIXL WRITE. It went on once the release had returned, and every byte landed: 7 runs of 7.

**Cause.** The lease allowed for one part in 32. Readings of a slower clock were all taken for late ones and dropped, so the error grew for as long as the slew lasted.

**Fix.** The lease [allows for the kernel's whole slew](../slewed-clocks.md), at both ends.

**Test.** `Slew` in tests/protocol, and the simulator, in which three targets in eight have a slewed clock. The planted bug `lease-ignores-drift` is the old allowance.
