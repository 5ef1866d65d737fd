# After a restart behind a selection, a libfabric write by a lone lane that was down failed once

**Status:** fixed. It came with [the fix for a standby's answer](fabric-standby-ends-the-doubt.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** A node that was used by a selection restarted, a write failed, and one lane went down. After `fi_enable`, a write by that lane alone gave `FI_EHOSTUNREACH`, though three lanes were up. The next try worked.

**Cause.** The selection's peer, which had no work, asked who was there and met the successor. It changed endpoints and dropped that answer, and had no operation to make it ask again.

**Fix.** It asks again by the new endpoint.

**Test.** `Recovery.ALoneLaneThatIsDownIsHelpedByASelectionWhoseNodeHasRestarted` in tests/libfabric/recovery_test.cpp, which fails without the fix.
