# A program that released many blocks and detached had them reported as lost

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** `flush(until="released")` named up to 930 of 1,000 blocks that had been used, so a sender that followed the manual sent them again.

**Cause.** The socket holds about 70 releases. The rest waited for a thread that the program's end stopped, and the agent abandons what a program has when it hangs up.

**Fix.** A program marks each release in the block's record first, and the agent reads those marks at the hang-up. An agent of 0.4 ignores them.

**Test.** `Releases.OfAProgramThatDetachesWhileItsAgentIsPausedAllCount` in tests/inbox.
