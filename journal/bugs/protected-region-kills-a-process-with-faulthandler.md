# A peer's put into a protected region killed a process that had `faulthandler` on

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A program made a registered buffer read-only, and a peer put five bytes there. Under `faulthandler`, as in pytest, it died of `SIGSEGV`.

**Cause.** A fault on a protected page went to any earlier handler, in case that was a collector's. Most only report a crash. The two tests that would have shown it under a sanitizer had been changed to truncate a file.

**Fix.** Stile takes every fault of its own access to a region. To tell a collector by `SA_SIGINFO` would not do: sanitizers and most crash reporters set it too.

**Cost.** Memory that a collector protects can no longer be a region: peers get `out_of_bounds`. The tests' slow page had relied on the old rule, and now uses `userfaultfd`.

**Test.** `AnEarlierHandler` in tests/values, `LostMemory`'s protected case in tests/node, `AProtectedPage` in tests/same_host, and bindings/python/tests/page_faults_test.py.
