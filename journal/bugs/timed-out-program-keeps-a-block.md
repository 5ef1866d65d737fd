# A program that found no block withheld one from the others

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** After a pause of the agent, the only program that received got blocks 1 and 2, and not 0.

**Cause.** The agent set a block aside for a request that had timed out.

**Fix.** Nothing is set aside. A program takes a block from the file itself. See [the
design](../blocks-outlive-their-agent.md).

**Test.** `Restarts.APauseSetsNoBlockAsideForAProgramThatFoundNone` in tests/inbox.
