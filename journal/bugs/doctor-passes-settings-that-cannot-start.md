# `stile doctor` passed settings with which no node starts

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** It exited with 0 for six files that the agent refused.

**Cause.** The checkup had its own copy of only some of a start's checks.

**Fix.** It calls `Agent::rehearse`, which runs the start's own checks short of listening, and sets up and closes a queue pair on each RDMA lane. Two lanes on one port, and a range too small for one rank, are faults.

**Test.** `Doctor.FailsWhereANodeWouldNotStart` in tests/tools.
