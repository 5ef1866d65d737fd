# A `connect` that ran out of memory at its last step leaked the endpoint

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** Each such call left 3 KB behind, and kept the caller's completion queue and its descriptor, until the node ended.

**Cause.** `Outbound::open` had given the task to the scheduler when adding it to the roster threw.

**Fix.** It is closed as the exception passes.

**Test.** `ACallThatFindsNoMemory.LeavesNoEndpointBehindToKeepTheCallersQueue` in tests/starvation/services_test.cpp, which fails without the fix.
