# A fenced add that was waiting for its node passed a failed write, if another spelling was answered first

**Status:** fixed.

**Found by** independent testing of [the fix for two spellings](fabric-two-spellings-skip-fence.md), as a regression from it.

**How it showed.** A write failed while its node was paused, with a fenced add behind it by another address. The application read the error,
called `fi_enable` and posted again. The add was then applied.

**Cause.** A failure that has been cleared still counts against what was posted before. But a `Peer` was judged only when it got its name,
and not when it then absorbed older operations.

**Fix.** It is judged again after each absorption.

**Test.** `Recovery.NorDoesOneThatIsAbsorbedByAnotherSpellingWhichIsAnsweredFirst` in tests/libfabric/recovery_test.cpp, which fails without the fix.
