# The steps for going back to 0.3.0 left out a killed agent's slots file

**Status:** fixed.

**Found by** an independent model that tested upgrades.

**How it showed.** After a new agent was killed, 0.3.0 refused to start in its place, though the inbox had been emptied as the changelog said.

**Cause.** The file has a label that 0.3.0 refuses, so that it cannot discard confirmed blocks. Only a clean stop removes an empty one.

**Fix.** The changelog now has that step. The refusal stays, since 0.3.0 cannot tell an empty file from one that has blocks.

**Test.** None of its own, since only the document changed. `Restarts.KeepAFileWhoseLengthOrHeaderIsDamaged` in tests/inbox checks the label, and `AnAgentsInbox.GivesEachBlockToOneOfItsProgramsAndLeavesNoFile` the clean stop.
