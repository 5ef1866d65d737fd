# A killed agent's announce file kept out a successor that could not read it

**Status:** fixed.

**Found by** independent testing of the fix for [an agent's files](agent-removes-successors-region.md), which caused it.

**How it showed.** Root ran an agent by hand, and it was killed. The service's agent then said that the file "is not an
announcement", and did not start. A file of zeros, as a loss of power may leave, was refused likewise.

**Cause.** A failed read was taken for foreign contents.

**Fix.** A file of up to 1 KiB that is all zeros is replaced. One of that size that cannot be read might still be a key, so it
is neither refused nor destroyed: it is renamed, and the log says to what. The file is still not synced, since it means nothing
after a boot.

**Cost.** The renamed file stays until somebody removes it.

**Test.** `Agent.SetsAsideAnAnnouncementThatItCannotRead` and `Agent.AnnouncesItselfOverTheZerosThatALossOfPowerLeft` in
tests/tools/agent_test.cpp, which fail without the fix.
