# Restarting an agent lost confirmed blocks

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A program got 4 of 20 blocks that had been flushed.

**Cause.** Only the agent's memory said which blocks were ready.

**Fix.** The slots' file has each block's state, and the next agent takes over those that wait. See [the
design](../blocks-outlive-their-agent.md).

**Test.** `Restarts.KeepWhatNobodyHasReceivedInOrder` in tests/inbox.
