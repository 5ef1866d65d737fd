# After restarts under one name, a Mooncake sender that never probes is refused a living peer's memory

**Status:** open. No cure was found that does not bring back wrong answers.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** A peer with a cache of 64 GiB, placed by the kernel, restarted again and again. The sender used only the new
addresses. After a dozen restarts most of the cache was refused, however often it was tried. With a probe after each, none was.

**Cause.** It is the price of [refusing a dead process's addresses](k1-mooncake-writes-into-restarted-peer.md). The refused
ranges are those of every process since the last probe, so they grow.

**Fix.** None. A write that is meant for the dead process and one that is meant for the living one are the same call, with the
same arguments, so whatever lets the second through lets the first through. These were weighed:

| Option | Why not |
|---|---|
| Undo that fix, or fail only once | Writes give 0 and overwrite another request's memory, which is worse than a failure that is logged |
| Let the ranges lapse after some minutes | Nothing bounds how long a caller keeps a peer's addresses. One that keeps them for the session would then write into the successor |
| Remember only the last process | The same, after two restarts in quick succession |

Only the caller knows which process it means, and `send_probe` is how it says so. The README and docs/mooncake.md now say that
this call must be added. A peer that takes a new name when it restarts, as with a chosen port, needs none.

**Test.** `test_a_successors_memory_is_usable_without_a_probe_where_it_overlaps_the_dead_ones` in
bindings/python/tests/mooncake_test.py, which is expected to fail.
