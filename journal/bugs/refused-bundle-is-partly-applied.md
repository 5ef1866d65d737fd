# A bundle that was refused for an early get had already been applied in part

**Status:** fixed.

**Found by** independent testing with a hostile member.

**How it showed.** A bundle with an add, and then a get whose barrier was not met, ended its connection as malformed. But the add had been applied.

**Cause.** That one check was made when the get's turn came, and all the others when the bundle was opened.

**Fix.** `Target::open_bundle` makes it for every get that is behind anything but gets.

**Test.** `TargetAnswer.NothingAheadOfSuchAGetInItsBundleIsApplied` in tests/protocol/target_frames_test.cpp, which fails without the fix.
