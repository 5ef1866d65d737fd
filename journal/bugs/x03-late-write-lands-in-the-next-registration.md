# A write for an abandoned request overwrites the next request's buffer

**Status:** fixed in part: for managed buffers, within a bound. For the caller's own memory no fix is possible.

**Found by** an independent model that tested Mooncake and names, on 8b727486.

**How it showed.** No fault. The receiver gives a request up, calls `free_managed_buffer`, and then `allocate_managed_buffer` for the next. The sender, which has not heard, makes its next write for the old request. 0, and all 1 MiB of the new buffer is overwritten. 4 runs of 4.

**Cause.** A raw address names no registration, so a later call takes the new one (bindings/python/stile/mooncake/_process.py:88). Stile's own allocator makes the clash certain: it gives out the lowest free address, which is the one just freed (_places.py:23).

**Fix.** A freed address now rests until 65,536 others have been freed, or 16 GiB. Never to reuse one [locks out the engine's successors](managed-buffers-sweep-the-address-space.md), so there has to be a bound. The cost is a stretch of addresses that is up to 16 GiB longer, and its page tables.

**The caller's own memory.** Take two runs in which the receiver unregisters address *a* and registers it again, and the sender then writes to *a*. In one the write is for the old request, and in the other for the new. Every call and message is the same in both, so the engine cannot refuse only the first.

**Attempts to refute it.** An independent model tried three. To refuse a reused address until `send_probe` fails every healthy program that registers a buffer for each request, since `malloc` repeats addresses.
To make `register_memory` wait helps only if the old call comes within the wait, and nothing bounds that. To tell senders of each removal adds nothing: they read it from the table already, and still cannot tell which request their caller means.

**Test.** `test_a_late_write_to_a_freed_managed_buffer_does_not_land_in_the_next_ones` in bindings/python/tests/mooncake_reuse_test.py. `test_managed_buffers_that_come_and_go_keep_to_one_stretch` demanded the reuse that was the bug. It keeps its workload, seed and 16 MiB, beyond the bytes that may rest.
`test_a_mooncake_write_for_an_abandoned_buffer_…` in bindings/python/tests/known_issues_test.py shows what is left.
