# A full /dev/shm sent an agent's region to another directory

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With no page free in /dev/shm, a default agent started with its region in /run, where programs did not look.

**Cause.** [The fix for squatters](squatter-keeps-the-agent-from-starting.md) blamed the name for every error but a failure to reserve the region's pages.

**Fix.** A file moves only if one of a random name can be made beside it. So a full, read-only or missing directory is an error again.

**Test.** `DefaultFiles.DoNotMoveBecauseTheirFileSystemIsFullOrReadOnly` in tests/tools.
