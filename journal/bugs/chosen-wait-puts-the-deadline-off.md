# `peer_failed` came up to 100 ms late, since the wait before a probe was taken for a delay of our thread's

**Status:** fixed.

**Found by** the simulator, in 4 seeds of 400,000, once an independent review had shown that its deadline checker excused any delay in asking.

**How it showed.** The target stopped when it had read all that had been sent. On a path with much jitter the origin waited over 100 ms before it probed, and failed its peer that much later.

**Cause.** All but 100 ms of the time until the first question was excused, even where nothing had kept the origin from asking.

**Fix.** The probe's own timeout counts. The checker now excuses only what the simulated scheduler really cost the thread, and the simulator tells the protocol of a dial that waited, as the node does.

**Test.** `TheWaitBeforeAProbe.IsOurOwnChoiceAndSoIsCounted` in tests/protocol/peer_clock_test.cpp fails without the fix. The planted bug `not-asking-is-an-excuse` guards the checker.
