# Freed managed buffers used up the address space under `ulimit -v`

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Under a limit of 8 GiB, a program allocated and freed 32 MiB 400 times. Its next `bytearray` of 128 MiB raised `MemoryError`. Two earlier fixes caused this.

**Cause.** Freed addresses [rest](x03-late-write-lands-in-the-next-registration.md), up to 16 GiB of them, and [stayed mapped](freed-managed-buffers-use-up-mappings.md).

**Fix.** Under `RLIMIT_AS` or `RLIMIT_DATA`, a freed buffer is unmapped, up to 16,384 holes, and mapped again when its address is reused. A shorter rest would have let late writes into new buffers.

**Test.** `test_freed_managed_buffers_leave_a_limited_process_its_room` in bindings/python/tests/exhaustion_test.py.
