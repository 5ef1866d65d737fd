# An atomic by a pool's key rang the doorbell of every slot

**Status:** fixed.

**Found by** independent testing of [another fix](overlapping-region-waiter-never-wakes.md), before it was released.

**How it showed.** With 100,000 slots registered inside a pool, adds by the pool's key fell from 63,000 a second to 500. With 500,000, unrelated peers got `peer_failed`.

**Cause.** That fix at first rang every listener that overlapped the region, under the table's lock.

**Fix.** Only those that hold the word are rung.

**Test.** `Overlapping.AnAddByThePoolRingsOnlyTheSlotThatHoldsItsWord` in tests/node/region_table_test.cpp, which fails without the fix.
