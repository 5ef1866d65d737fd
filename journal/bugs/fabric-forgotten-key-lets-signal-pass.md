# A libfabric signal passed a failed block in its own region, once eight other keys had been used

**Status:** fixed.

**Found by** independent testing of the libfabric provider, as a lead.

**How it showed.** A block went by [an address that has no lane of its node](fabric-two-spellings-skip-fence.md), and failed. The fenced add went by the node's name, to the same region.
It was applied if the first address had meanwhile written to eight other regions, or if the region was not that of the block's first segment.

**Cause.** The key is all that shows such an address to be that node's. An address kept its last eight, and of each operation only the first.

**Fix.** It keeps every key of its work that is outstanding, or has failed and is not acknowledged, and at least the last 64 besides (`bindings/libfabric/keys.hpp`).

**Cost.** Three lookups in a hash table for each operation, and about 40 bytes for each key that is kept.

**Test.** `UnlistedName.HoweverManyOtherRegionsAreWrittenInBetween` and `.AndIfOnlyTheWritesLastSegmentIsInThatRegion` in tests/libfabric/recovery_test.cpp, which fail without the fix.
