# Transfers into one page from two dead peers fail one deadline after another

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Two peers have died. Four READs into one page are posted at once, from each peer in turn. The control reads all four from one. They fail after 10, 20, 30 and 40 s, in 5 of 5 runs.

**Cause.** A waiter counts silence only if its blocker has the same `Peer` object.

**Fix.** A waiter is given to its own peer's feeder at once, behind a gate. The feeder probes that peer, and counts its silence as for any transfer. The sequencer no longer computes deadlines.

**Test.** `NixlWaitersTimed` in tests/nixl/waiters_test.cpp, and `AGatedTransfer` in tests/transfers/recovery_test.cpp.
