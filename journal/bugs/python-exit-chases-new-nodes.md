# The interpreter's exit did not end while daemon threads kept starting nodes

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** Four daemon threads each started a node every millisecond, and the main thread returned. Half of such programs
had not exited after 5 s.

**Cause.** The exit closes nodes until there are none. Each close gives up the GIL, and the threads added more.

**Fix.** Once the exit has begun to close them, `Node()` raises `Closed` on any other thread.

**Test.** `test_an_exit_ends_though_a_daemon_starts_a_node_for_each_that_is_closed` in bindings/python/tests/lifetime_test.py,
which fails without the fix.
