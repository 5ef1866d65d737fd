# SIGHUP killed `stile agent` without a word, and left its files

**Status:** fixed.

**Found by** independent testing of the agent.

**How it showed.** A closed terminal or a customary reload ended it. The announce file still said that it was ready.
SIGXFSZ did the same if the region was over `ulimit -f`.

**Cause.** It waited only for SIGTERM and SIGINT, and left the others at their defaults.

**Fix.** SIGHUP is logged and ignored, since stopping would lose the region. `SharedRegion::create` compares the size
with the limit first, and gives an error. The agent ignores SIGXFSZ, for its log's sake.

**Test.** `Agent.CarriesOnAfterSighup` in tests/tools/agent_test.cpp and
`SharedRegions.GiveAnErrorAndNoSignalIfTheyAreOverTheLimitOnFiles` in tests/values/shared_region_test.cpp, which fail
without the fix.
