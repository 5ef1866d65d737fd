# NIXL took stale whole metadata after a newer part, and read another buffer

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** A reader added whole metadata, then partial metadata for a new buffer at the same address, then the first again. That was accepted, and its `READ` gave `DONE` with the new buffer's bytes.

**Cause.** Metadata of the newest whole edition was taken as known, with no look at it. A part does not change that edition, so the shortcut outlived the memory.

**Fix.** The shortcut is taken only while no later edition has been added. The merge behind it was right.

**Cost.** Old whole metadata that is added again after a newer part is merged again, in time that grows with the registrations.

**Test.** `PeerMemory.ThatIsAddedAgainAndAgainNeverLeadsToMemoryThatCameAfterItsOwn`, with 2,000 random owners and orders, and `test_whole_metadata_is_refused_once_a_later_part_has_replaced_its_memory` in bindings/python/tests/nixl_metadata_test.py. The earlier random test added each metadata only once.
