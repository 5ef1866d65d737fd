# A stranger that was dialled fired the alert for damage

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A program with no key answered with junk at a lost peer's port, and the sender told of `damaged` about 60 times.

**Cause.** Only the accepting side asked whether the other end had shown the key.

**Fix.** Before admission the dialler too only counts it in `damaged_connections`.

**A test that changed.** `Damage.IsLoggedAsAWarningByTheEndThatFindsIt` wanted the warning for a flip in the verdict, which cannot be told from a stranger's junk. It now wants that one counted, and the warning for a flip just after admission.

**Test.** `Alerts.JunkFromAStrangerThatWasDialledIsNotReportedAsDamage` in tests/transfers.
