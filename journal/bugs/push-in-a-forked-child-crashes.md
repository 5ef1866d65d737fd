# A transfer on an inherited node crashes a forked child

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A C program forks. The child calls `stile_transfers_new` on the node that it inherited, and then `stile_push`. A library that makes its `Transfers` at first use does this. SIGSEGV in `stile_push`. 6 runs of 6.

**Cause.** The new `Transfers` is the child's own, so the check at src/handoff/transfers.cpp:16 passes. `Node::connect_to_process` gives it a closed endpoint with an empty address. To word the failure, `Feeder::explain` takes `peer().lanes.front()` of that.

**Fix.** `Transfers` takes its node's `Birth`.

**Test.** `ALivingPeer.GetsNothingFromTransfersOnAnInheritedNode` in tests/transfers/process_test.cpp.
