# A stopping agent removed its successor's region and announce file

**Status:** fixed.

**Found by** independent testing of the agent.

**How it showed.** An operator moved the region file aside, started a new agent on the same paths, and stopped the old
one. The new one's files were gone.

**Cause.** The region unlinked its path if its own file had a name anywhere. The announce file was unlinked, and
replaced, without a look.

**Fix.** Each is removed only if the path still leads to the file that this process holds open. The region's path is
made absolute. An agent does not write over a successor's announcement, nor start over a file that is not one.

**Test.** `SharedRegions.DoNotRemoveASuccessorThatHasTheirPath` and `.RemoveTheirOwnFileAfterAChangeOfDirectory` in
tests/values/shared_region_test.cpp; `Agent.LeavesItsSuccessorsAnnouncementWhenItStops` and
`.DoesNotAnnounceItselfOverAFileOfAnotherKind` in tests/tools/agent_test.cpp. All fail without the fix.
