# A starting agent told a waiting lookup that it had no region

**Status:** fixed.

**Found by** an independent model that tested the agent.

**How it showed.** A `lookup` that waited through an agent's restart got `not_found`: five times of five with a region of 2 GiB.

**Cause.** The node answered while the region's pages were still being reserved. [The same bug for the inbox](x24-starting-agent-says-not-found.md) had been fixed for that alone.

**Fix.** `start_prepared` starts a node's I/O threads only once the region is published. To make the region first would only have narrowed the gap.

**Cost.** One new public function. An agent is silent while it reserves its region, which counts against waiting senders' deadlines.

**Test.** `Starting` in tests/tools.
