# Running out of memory in a call of the libfabric provider ended the process

**Status:** fixed.

**Found by** reading the documents, which admitted it, and then shown by the tests below.

**How it showed.** With `operator new` failing, opening an object or posting an operation ended in `std::terminate`.

**Cause.** The provider's entry points were `noexcept` and caught nothing. It also allocated between issuing an
operation and recording it.

**Fix.** Calls give `-FI_ENOMEM`. An operation is built whole, with its queue entry, before any of it is issued. If
Stile then cannot take a part, the entry says `FI_ENOMEM` and the error sticks. Reporting an outcome takes no memory.

**Cost.** Two allocations for each operation. On a busy machine, a stream of 8-byte writes lost up to 40% of its rate.

**Test.** `Provider.OpeningAnObjectWithoutMemorySaysSo` and `.WithoutMemoryAnOperationIsRefusedWholeOrHasItsEntry` in
tests/starvation/libfabric/provider_test.cpp, which fail without the fix.
