# The exit cuts a WRITE off while its bytes are landing, if the link is slow

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** A program posts a WRITE of 2 MiB with a notification, and ends. Each lane has 2 Mbit/s. In the control it has 100. It exits with 0 after 2.1 s, though new bytes never stopped for over 0.7 s. Under half lands, and the notification never arrives. A line goes to standard error. 5 of 5 runs.

**Cause.** `Backend::flush` gives up if `landed_bytes` stands still for 2 s. That grows only when a whole batch of 1 or 2 MiB completes.

**Fix.** The exit waits while any transfer is `moving`. One that stands still fails its endpoint, and is no longer.

**Test.** `NixlExitTimed` in tests/nixl/waiters_test.cpp.
