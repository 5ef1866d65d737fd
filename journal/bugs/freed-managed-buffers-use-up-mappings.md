# Freeing scattered managed buffers left the process unable to transfer or start a thread

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** A program allocated 139,000 buffers of 8 KiB and freed every other one. The next write gave -1, and no thread could start.

**Cause.** Each `munmap` split a mapping, until the process had as many as Linux allows.

**Fix.** The engine's stretch stays mapped, and freed pages go back by `MADV_DONTNEED`. It is mapped with `MAP_NORESERVE`, or a long one would make `fork()` fail. Two threads must now never get one address, so the allocator has moved into the core.

**Test.** `test_freeing_scattered_managed_buffers_takes_no_mappings` in bindings/python/tests/mooncake_reuse_test.py.
