# A loop of connect, put and close grew its process by 700 MB a second

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** Eight threads that closed their endpoints without waiting took 1.5 GiB in two seconds, and another
endpoint's adds took up to 1.7 s.

**Cause.** A closed endpoint and its connections are freed when their tasks next run, and nothing slowed callers who
made them faster than that.

**Fix.** While over 256 closed endpoints have yet to be freed, `close()` waits for the I/O threads. It gives up after
100 ms, in case one is stuck.

**Test.** `ClosedEndpoints.DoNotPileUpBehindAThreadThatIsSlowerThanItsCallers` in tests/node/outbound_test.cpp, which
fails without the fix.
