# A lone NIXL notification got two seconds at a pool's end, not the deadline

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** The receiver was paused for 5 s. In 3 of 5 runs the task ended after 2 s, and the notification was logged and lost.

**Cause.** [The wait](nixl-write-lost-silently-at-pool-end-or-exec.md) went by the node's count of retrying transfers, which it read just before the silence was noticed.

**Fix.** It asks the agent for its own unfinished messages and retrying transfers.

**Test.** `test_an_exec_waits_for_a_lone_notification_…` in bindings/python/tests/nixl_keeping_test.py. It catches the race only at times. The first case was run again seven times.
