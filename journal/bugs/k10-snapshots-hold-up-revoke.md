# Overlapping snapshots kept `revoke()` waiting

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** With 100,000 regions and eight threads taking snapshots, a revocation waited for as long as they went on.

**Cause.** A snapshot counted the regions by walking them, under [a lock that preferred readers](k10-member-delays-revocation.md).

**Fix.** The table keeps a count, which takes no lock.

**Test.** `RevokingTimed.DoesNotWaitForSnapshotsOfManyRegions` in tests/node/region_table_test.cpp, which fails without the fix.
