# Held puts of 16 KiB took four times the memory that they were charged for

**Status:** fixed.

**Found by** independent testing of the node's security bounds.

**How it showed.** One endpoint made an agent grow by 193 MiB, and several by 460, where the bounds are 48 and 256.

**Cause.** A put of a quarter piece or more got a whole 64 KiB slot, and was charged its length. Also, one slot in use
kept every page below it.

**Fix.** Only a put of seven eighths of a piece gets a slot. Each is charged a seventh more than its length, up to a
whole piece, which covers the rest of a slot, and the twelfth that the heap was seen to lose between blocks. Slots that
have been unused for a second go back wherever they are.

**Cost.** Early puts of 16 to 56 KiB are staged on the heap, which may fault in more pages. That was not measured.

**Test.** `HeldPuts.TakeNoMoreMemoryThanTheLimitWhateverTheirSize` in tests/protocol/held_test.cpp and
`Staging.ASlotInUseDoesNotKeepThePagesBelowIt` in tests/node/staging_area_test.cpp, which fail without the fix.
