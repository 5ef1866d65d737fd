# `wait_until` slept for ever if the add came by another registration of the same memory

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** A pool was registered for puts, and its counter again for atomics. A waiter on the pool slept out its whole timeout, though the counter had moved.

**Cause.** An atomic rang only the doorbell of the region whose key it came by.

**Fix.** The table indexes by address the regions that have a caller's doorbell or have been waited on. An atomic also rings those that hold its word. A region that none overlaps remembers so, and then takes no lock.

**Cost.** An atomic on a region that one does overlap takes the table's lock.

**Test.** `Overlapping.*` in tests/node/region_table_test.cpp, of which the first two fail without the fix.
