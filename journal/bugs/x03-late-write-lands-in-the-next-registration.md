# A write for an abandoned request overwrites the next request's buffer

**Status:** open.

**Found by** an independent model that tested Mooncake and names, on 8b727486.

**How it showed.** No fault. The receiver gives a request up, calls `free_managed_buffer`, and then `allocate_managed_buffer` for the next. The sender, which has not heard, makes its next write for the old request. 0, and all 1 MiB of the new buffer is overwritten. 4 runs of 4.

**Cause.** A raw address names no registration, so a later call takes the new one (bindings/python/stile/mooncake/_process.py:88). Stile's own allocator makes the clash certain: it gives out the lowest free address, which is the one just freed (_places.py:23).

**Fix.** Resting the last 4,096 freed managed addresses made the case hold. It was left out, since it fails `test_managed_buffers_that_come_and_go_keep_to_one_stretch` (1 GB against 16 MiB).

**Test.** None yet.
