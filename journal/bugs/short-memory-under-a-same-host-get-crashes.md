# Short memory under a pulled get used freed memory

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights, on ea3e00eb.

**How it showed.** A process whose `operator new` failed now and then died within about 200 shortages, while it got from a peer on its host.

**Cause.** `Origin::handle_closed` owned the channel, and asked anew for its pulled gets before the lane had let go of it. If that ran out of memory, the channel was freed while its lane pointed to it. Every kind of mover shares that code.

**Fix.** The lane lets go on that path too, which takes no memory. To lose the channel first would not do: that allocates as well, and the doubt over lent puts must be recorded before anything can fail.

**Cost.** None.

**Tests.** tests/starvation/moving.hpp fails each allocation in turn, at either end. `ShortMemory/UnderAMover` runs it on one host and with CUDA IPC on the stand-in, and `RdmaShortMemory` on Soft-RoCE. Without the fix, ASan finds the use after free in the first two, if the origin is short for twelve allocations. Three were too few.
