# A `publish` that ran out of memory took effect later

**Status:** fixed.

**Found by** independent testing of the C API.

**How it showed.** `publish` gave `no_memory`. After the next one, of another name, peers were handed the value that had failed.

**Cause.** `Directory::publish` kept the new entries before it had made their page.

**Fix.** It keeps them last. `Outbound::open` had the same mistake: if its last allocation failed, the endpoint stayed until the node ended, and kept the caller's queue. It is now closed.

**Test.** The two of `ACallThatFindsNoMemory` in tests/starvation/services_test.cpp, which fail without the fixes.
