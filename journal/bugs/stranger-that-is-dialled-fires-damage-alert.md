# A stranger that was dialled fired the alert for damage

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A program with no key answered with junk at a lost peer's port, and the sender told of `damaged` about 60 times.

**Cause.** Only the accepting side asked whether the other end had shown the key.

**Fix.** Before admission the dialler too only counts it in `damaged_connections`.

**Test.** `Alerts.JunkFromAStrangerThatWasDialledIsNotReportedAsDamage` in tests/transfers.
