# A transfer that waited behind a failed one keeps a deadline of 2 s after the peer is back

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Two READs share a page. An outage of 10.5 s fails the first. The second then runs, and a third of it lands. An outage of 3 s follows. In the control they share no page. `nixlBackendError` after 2.0 s of silence, in 5 of 5 runs.

**Cause.** src/nixl/sequencer.cpp:150 counts the silence that it waited through by shortening the deadline for good. The peer's answers clear the silence, but not that.

**Fix.** A waiter is given to its own peer's feeder at once, behind a gate. The feeder probes that peer, and counts its silence as for any transfer. The sequencer no longer computes deadlines.

**Test.** `NixlWaitersTimed` in tests/nixl/waiters_test.cpp, and `AGatedTransfer` in tests/transfers/recovery_test.cpp.
