# One block for an inbox on a frozen disk makes the agent fail its other peers

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** The inbox's file is on ext4, which `fsfreeze` holds for 6 s, as for a snapshot. After one block is sent to it, another peer's puts into a region on tmpfs fail after 2 s. Nothing is lost or wrong.

**Cause.** By the threads' `wchan`, the I/O thread waits in a write fault, and seems to keep the kernel's lock on the address space. The watchdog then waits in `mmap`, as would any thread that maps memory.

**Fix.** None was tried. It may take not writing such a file through a mapping. Drain an agent before you freeze its disk.

**Test.** [tests/known/frozen-inbox-disk-stalls-every-peer](../../tests/known/frozen-inbox-disk-stalls-every-peer), which is expected to fail.
