# An add killed an agent whose region's file had been emptied

**Status:** fixed.

**Found by** an independent model that tested the agent.

**How it showed.** After `truncate -s 0` of the file, one `add` ended the agent with SIGBUS.

**Cause.** The doorbell is in the file's header. [Accesses to the region](x15-peer-kills-receiver-by-sigbus.md) were guarded, but not the ring that follows an atomic, a commit or a revocation.

**Fix.** A node rings the doorbells of regions and services through `ring_unless_missing`. That costs one `sigsetjmp` a ring.

**Test.** `Truncation.OfTheRegionAndItsDoorbellFailsAnAddAndSparesTheAgent` in tests/inbox.
