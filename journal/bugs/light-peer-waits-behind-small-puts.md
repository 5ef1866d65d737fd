# A lone add took 0.3 s when the node's backlog for another peer was of small puts

**Status:** fixed.

**Found by** independent testing of the deadlines under load.

**How it showed.** Beside 400 endpoints that each sent batches of 4,096 puts of 16 bytes, an add to a quiet peer took 320 ms, where it had taken 0.3.

**Cause.** Only large copies counted as bulk, so these tasks stayed in the small line, which was served in order. Each of the add's few turns waited
for a long turn of every one of them.

**Fix.** Tasks that have lately handled a batch in one run wait apart within the small line, and the two kinds halve its time. They were not moved to the
bulk line, where a crowd of them would outvote a stream of blocks. The measure is the work and not the clock, which would blame a task for being preempted.
It holds at a target too. The add now takes about 1 ms.

**Cost.** A peer that sends 8 to 96 KiB at a time counts as sending batches, and so still takes its turn among such a crowd.

**Test.** `IsolationTimed.ALoneAddDoesNotWaitItsTurnAmongEndpointsThatSendBatchesOfSmallPuts` in tests/faults/isolation_test.cpp, which fails without
the fix, and `ReadyQueue.LightSmallWorkPassesBatchesAndLeavesThemHalfTheTime`.
