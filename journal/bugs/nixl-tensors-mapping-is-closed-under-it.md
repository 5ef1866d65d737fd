# A mapping was closed under a tensor that NIXL had registered

**Status:** fixed.

**Found by** an independent model that tested NIXL.

**How it showed.** A `SharedMemory` under a registered tensor was dropped. A peer's `WRITE` was `DONE`, and overwrote the next mapping at that address.

**Cause.** The agent kept the tensor, which does not borrow its mapping. Reading the code showed three ways to lose the tensor too: a list from `get_xfer_descs` or `trim()`, a second registration by address, and an interrupt just after registering.

**Fix.** `Registrations` keeps the tensor and its mapping, from before the first registration of a place until its last has ended or the agent is closed.

**Test.** In bindings/python/tests/nixl_keeping_test.py: the three tests of tensors.
