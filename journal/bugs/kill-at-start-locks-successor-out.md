# An agent that was killed as it made its region left a file that no successor would replace

**Status:** fixed.

**Found by** independent testing of the agent.

**How it showed.** The file had 0 bytes, and every later agent exited with "exists and is not a Stile region".

**Cause.** The file got its name before its label.

**Fix.** It is made nameless (`O_TMPFILE`), locked, labelled and synced, and only then linked. Without `/proc`, or on a
file system that has no such files (NFS), it is made as before.

**Test.** `SharedRegions.CanBeMadeAfterACreatorDiedBeforeItsFirstWrite` in tests/values/shared_region_test.cpp, which
fails without the fix.
