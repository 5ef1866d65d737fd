# The end of a pool's task threw away a living agent's notifications

**Status:** fixed.

**Found by** an independent model that tested NIXL.

**How it showed.** A worker called `send_notif` while the peer was paused for 4 s. One of ten arrived. The fix for nixl-write-lost-at-pool-exec-atexit caused this.

**Cause.** A task's end, and an `exec` that fails, flushed the agent as an exit does, which gives notifications up after two seconds.

**Fix.** Unless the process is exiting, the agent only waits.

**Test.** In bindings/python/tests/nixl_keeping_test.py: `test_an_exec_that_fails_gives_no_notification_up`.
