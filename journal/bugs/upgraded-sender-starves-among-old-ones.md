# In a rolling upgrade, an upgraded sender got a third of the share of those that were not

**Status:** fixed.

**Found by** independent testing of upgrades.

**How it showed.** 48 trains of the last release and 4 of this one went into an upgraded node with links of 50 Mbit/s. The old ones' blocks took 6 s, and the new ones' 15. No answer was wrong.

**Cause.** The [rest](../../docs/internals/protocol.md#a-crowded-link) grows while many connections trickle. Those of version 5 never rest, so they kept it at its longest, and only the new senders waited for it.

**Fix.** A connection of an older version does not count towards the rest. In that case the median blocks then took 6.3 and 6.4 s.

**Cost.** None. Where both kinds are many, the new ones still rest for each other, and by arithmetic get about three quarters of an even share at worst.

**Test.** `CrowdOnALink.OlderOriginsThatNeverRestAddNothingToTheOthersRest` in tests/protocol/crowd_test.cpp, which fails without the fix.
