# Thousands of libfabric indices of one node took eight times the memory

**Status:** fixed.

**Found by** independent testing of [the record of which indices share a key](fabric-many-addresses-hold-the-lock.md), as a regression from it.

**How it showed.** One name was inserted 4,000 times and never removed, and each index wrote to one region. The process took 741 MB, where it had taken 97 MB.

**Cause.** Each index had a hash set of the others that had used one of its keys, so there were two entries for every pair.

**Fix.** Indices that share a key share one list, and two lists become one when a key links them. A list only says whose keys are worth comparing, so it does no harm if it has more. The same run takes 110 MB.

**Test.** `Model.IndicesThatShareARegionTakeLittleMoreMemoryThanThoseThatDoNot` in tests/fabric_model, which fails without the fix.
