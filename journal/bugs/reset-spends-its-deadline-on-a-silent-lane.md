# A reset failed with `peer_restarted` after an outage of 1.5 s

**Status:** fixed.

**Found by** the history check, under TSan.

**How it showed.** `peer_restarted_takes_a_restart` broke once. A reset began after a restart, while single lanes flapped. Then all lanes went silent for 1.5 s, and the reset failed 2 s after its issue.

**Cause.** A reset puts off a successor for up to 1.5 s while a silent lane may lead to the old process. The successor's answers did not count against the deadline, so a short outage used up the rest. The failure was then named after the successor, though a restart is what a reset accepts.

**Fix.** The two seconds count from the last answer that was put off. A reset that would take a successor can fail only with `peer_failed`.

**Test.** `SuccessorTimed.AResetThatPutsOneOffFailsOnlyAfterTwoSecondsOfItsSilence` in tests/node.
