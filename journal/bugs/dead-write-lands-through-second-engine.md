# A dead sender's write landed through a second engine

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** One process registered its pool with two engines. A sender was killed in the middle of a write by the first. Another wrote the same bytes by the second and got 0, and then up to 300 KB of them were overwritten.

**Cause.** Each engine had a ledger of its own, so neither knew what the other's tickets had written.

**Fix.** A process has one ledger, which already went by virtual address. A forked child makes its own. The engines of a process now share that ledger's lock and its bounds. Two mappings of one file have different addresses, so the ledger now [knows those bytes by file and offset](../one-ledger.md#two-mappings-of-one-file).

**Test.** `test_nor_on_a_write_through_another_engine_that_has_the_same_memory` in bindings/python/tests/mooncake_senders_test.py, which fails without the fix. So does `test_by_nixl_through_another_mapping_of_the_same_file` in nixl_senders_test.py.
