# A member that sent wrong keys could delay `revoke()` by seconds

**Status:** fixed.

**Found by** reading, and then shown by independent testing with a hostile member.

**How it showed.** With many I/O threads all looking up a key that does not exist, revoking an untouched region took up to 5 s.

**Cause.** The region table's lock preferred readers, and they never all left.

**Fix.** It is a plain mutex, for which I/O threads first queue among themselves. One that prefers writers would let a loop of registrations hold up the I/O threads in the same way.

**Cost.** I/O threads take turns at a hash lookup, when a peer uses more than the two keys that its session remembers.

**Test.** `RevokingTimed.DoesNotWaitForPeersToStopTryingWrongKeys` in tests/node/region_table_test.cpp, which fails without the fix.
