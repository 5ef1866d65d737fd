# Hundreds of a busy thread's endpoints got `peer_failed` from a peer that had restarted

**Status:** fixed in part: not if a lane is silent.

**Found by** an independent model that tried to break [the fix of a late report](restart-is-reported-late-on-a-full-link.md).

**How it showed.** Under 1,000 to 3,000 busy endpoints on one thread, a restart of 0.15 s failed work and resets for seconds. It showed in 11 of 33 runs with that fix, in 2 of 35 before it, and with 0.3.0.

**Cause.** A busy thread's endpoint waits its turn only while the process that it wants answers others. The first to recover kept the thread busy, and the rest still wanted the dead one.

**Fix.** Once a sibling has met a successor on every lane, anybody's answers count until the endpoint has met it too. None of 16 runs then had `peer_failed`, against 6 of 16.
If a lane is silent, no sibling meets it on all, and such a crowd can still get `peer_failed`.

**Test.** `ARestartWithoutDescriptorsRateTimed.IsNotCalledFailedByAnEndpointThatIsSlowToMeetIt` in tests/node.
