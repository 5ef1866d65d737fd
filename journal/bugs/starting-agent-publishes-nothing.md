# A starting agent told a waiting lookup that it had no region

**Status:** open.

**Found by** an independent model that tested the agent.

**How it showed.** A `lookup` that waited through an agent's restart got `not_found`: five times of five with a region of 2 GiB.

**Cause.** The node answered while the region's pages were still being reserved. [The same bug for the inbox](x24-starting-agent-says-not-found.md) had been fixed for that alone.

**What was tried.** Starting the I/O threads only once the region was published. Another model showed that an agent with 8 GiB was then silent for over 2 s, which failed waiting blocks, so that was undone.
Left to try: have the directory answer `try_again` meanwhile.

**Test.** `Starting.KnownIssueAnAgentMaySayThatItHasNoRegion` in tests/tools.
