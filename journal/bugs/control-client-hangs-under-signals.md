# A control client in a program that takes periodic signals never gave up on a stopped node

**Status:** fixed.

**Found by** independent testing of the C API.

**How it showed.** With a timer of one second, `stile_control_status` was still waiting after 20 s. It should give up after 5.

**Cause.** The 5 s were the socket's `SO_RCVTIMEO`, which began again with each `recv` after a signal. A signal during a `connect`
or `send` that had to wait failed the call instead.

**Fix.** The socket does not block. The client keeps a deadline of its own, and polls for what is left of it.

**Test.** `ControlClient.GivesUpThoughSignalsKeepInterruptingIt` in tests/tools/control_socket_test.cpp, which fails without the
fix.
