# libfabric: removing a restarted peer froze the whole domain

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** `fi_av_remove` took 1.6 s, with the domain's lock held.

**Cause.** It resets the endpoint, and waits for the cancellations. They queued behind an earlier reset, which was held until the old writes had expired.

**Fix.** Once a successor has answered, the endpoint is closed. The node's debt to the old process still keeps later work behind the old writes. To let a reset cancel a held one was rejected: work that had succeeded behind it would be reported as cancelled.

**Test.** `RecoveryTimed.RemovingARestartedPeer…` in tests/libfabric/recovery_test.cpp.
