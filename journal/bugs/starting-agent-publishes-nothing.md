# A starting agent told a waiting lookup that it had no region

**Status:** fixed, except for askers of 0.3.0, which still get `not_found`.

**Found by** an independent model that tested the agent.

**How it showed.** A `lookup` that waited through an agent's restart got `not_found`: five times of five with a region of 2 GiB.

**Cause.** The node answered while the region's pages were still being reserved. [The same bug for the inbox](x24-starting-agent-says-not-found.md) had been fixed for that alone.

**What was tried.** Starting the I/O threads only once the region was published. Another model showed that an agent with 8 GiB was then silent for over 2 s, which failed waiting blocks, so that was undone.

**Fix.** The agent's node comes from `Node::start_unpublished`. It serves everything at once, but its directory says "pending" until the first `publish`, and `lookup` asks again meanwhile. That word follows the end of the entries, where older nodes do not look.

**Cost.** Such a `lookup` can wait 30 s, and then gives `try_again`.

**Test.** `Starting.AnAgentNeverSaysThatItHasNoRegion` in tests/tools fails without the fix. `WaitingLookup.*` there has the ways in which the wait ends.
