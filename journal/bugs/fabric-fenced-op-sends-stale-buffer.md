# An operation with `FI_FENCE` sent what its buffer held before the fetch ahead of it

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A fetch or read into a buffer, and then a fenced write or add from it, both succeeded, and the target
got the buffer's old contents: 200 of 200.

**Cause.** libfabric's fence defers an operation until those before it have completed. Stile's orders them only at the
target. The provider read operands in the call, and stored a fetch's result only when the application next looked at a
queue.

**Fix.** A fenced operation, and all behind it, is held in its `Peer` until earlier reads and fetches have filled their
buffers. Its operands are read when it leaves, unless it is injected. Progress must need no call, so the first held
operation starts a thread for the domain.

**Cost.** A fence behind an outstanding read or fetch waits a round trip and a thread's wake-up. A fence behind writes
is as it was.

**Test.** `Fence.WhatIsBehindItSendsWhatWasFetchedOrReadAheadOfItAndNeedsNoFurtherCall` in
tests/libfabric/fence_test.cpp, which fails without the fix.
