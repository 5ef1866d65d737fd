# A stopped peer that was 100 ms away or more was reported after up to 2.8 s

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** With round trips of 100, 150 and 300 ms, `peer_failed` came after up to 2.40, 2.64 and 2.81 s.

**Cause.** Nothing had been dialled before the last call. The kernel took that, and the rest of a handshake was waited for.

**Fix.** A process that has answered datagrams gets no round trips for its kernel's answer. One that has not is dialled earlier, so the last call is not the first to connect.

**Test.** `LongLane.ToAStoppedProcessPutsNoFailureOffByItsKernelsAnswers` in tests/protocol/recovery_test.cpp.
