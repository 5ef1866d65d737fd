# A dead sender's write lands on a later one that came through another mapping

**Status:** fixed in part: not between two processes.

**Found by** the model that wrote [the ledger](../one-ledger.md#two-mappings-of-one-file).

**How it shows.** A relay holds a write, and its sender is killed. Another sender writes the same bytes through a second mapping, and succeeds. The held write then lands on them. That takes no longer than [a dead sender's lease](../a-hang-up-ends-the-lease.md).

**Cause.** The ledger knew a byte of a System V segment or of a device only by its address. And each process has a ledger of its own.

**Fix.** A segment is known by its number, and a device by its major and minor, each with the offset. They had been left out since equal numbers do not prove the same bytes. But a false match only has a write repeated, or wait for another.

An independent model then found that segment 0 of two containers matched, so that a paused NIXL peer held up `WRITE`s to its sound neighbour for 10 s. So what an agent tells its peers of a segment now includes its namespace, and of a device its process.

**Cost.** If a driver ignores offsets, its mappings all count as the same bytes. Two senders to different buffers of such a device then race as if for one.

**What is left.** Two processes that map one file. It is no limit of the interfaces, and [the cures](../one-ledger.md#between-processes) that were tried or designed are in the journal. So is a driver that shows the same bytes at two offsets.

**Test.** `test_by_nixl_through_another_mapping_of_the_same_file` in bindings/python/tests/nixl_senders_test.py. The test after it is of two processes, and is expected to fail. `test_segments_of_two_namespaces_…` is in nixl_mappings_test.py. No device was at hand, so `MemoryMaps.ADeviceIsKnownByItsNumber…` reads made-up lines.
