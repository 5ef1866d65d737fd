# A `publish` that ran out of memory took effect later

**Status:** fixed.

**Found by** independent testing of the C API.

**How it showed.** `publish` gave `no_memory`. After the next one, of another name, peers were handed the value that had failed.

**Cause.** `Directory::publish` kept the new entries before it had made their page.

**Fix.** It keeps them last. `connect` had [the same mistake](failed-connect-leaks-its-endpoint.md).

**Test.** `ACallThatFindsNoMemory.PublishesNothingThenOrLater` in tests/starvation/services_test.cpp, which fails without the fix.
