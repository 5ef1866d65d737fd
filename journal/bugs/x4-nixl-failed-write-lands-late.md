# X4: a NIXL WRITE that has failed lands over the receiver's own data

**Status:** fixed, but for [a paused virtual machine](paused-machine-applies-old-writes.md) and [a hung GPU](gpu-copy-cannot-be-recalled.md).

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Other traffic fills the queues toward the receiver, so a WRITE's handshake passes and its bytes are delayed. It times out (`STILE_NIXL_DEADLINE_S=2`). The receiver then fills the page itself. The control loses the packets instead. It lands about a second later, over the receiver's bytes, in 5 of 5 runs. A release does the same with the default deadline.

**Cause.** src/handoff/feeder.cpp:356-358 ends the transfer two seconds after its last progress. But its bytes were sent later than that, with a lease of two seconds from then.

**Fix.** With `Transfers::make_failures_final()`, a push in doubt ends only after a reset or once its lease has expired. That costs about two seconds more when the peer is silent. A copy that has begun [is aborted](../writes-that-cannot-be-late.md).

**Test.** `AFinalFailureTimed.IsNotReportedBeforeItsWritesHaveExpired` in tests/transfers/process_test.cpp. It checks the wait, and not the late bytes, which need a network with queues. bindings/python/tests/stopped_receiver_timed_test.py checks the bytes, of a receiver that is stopped in mid-write.
