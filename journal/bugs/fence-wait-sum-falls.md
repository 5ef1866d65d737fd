# The sum of fence waits could fall when an endpoint was closed

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** `stile_fence_wait_seconds_sum` fell by a rounding error, which Prometheus takes for a restart.

**Cause.** It is a floating-point sum over the endpoints, and a close changes the order of its terms.

**Fix.** A node never reports less than it has before. Integer nanoseconds would change the ABI, and can overflow on a busy node.

**Test.** `Metrics.TheSumOfWaitsDoesNotFallAsEndpointsClose` in tests/tools/metrics_test.cpp, which fails without the fix.
