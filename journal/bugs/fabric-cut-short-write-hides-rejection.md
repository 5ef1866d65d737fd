# A long read or write whose region was closed under it did not say why it was cancelled

**Status:** fixed.

**Found by** reading the libfabric provider, after the core began to complete such an operation with `cancelled`.

**How it showed.** The entry had `FI_ECANCELED`, rightly, but its message was "an earlier operation or a part of this one failed, or
the endpoint was reset or closed". The table of errors did not list the case.

**Cause.** The provider took the endpoint's message only if its code was the completion's. Here it is the rejection's.

**Fix.** If the first operation to fail is cancelled while the endpoint names a rejection, its message says that it may have been
applied in part, and gives the rejection. Those behind it are only cancelled.

**Test.** `Errors.APlainWriteWhoseRegionIsClosedUnderItNamesTheRejection` in tests/libfabric/error_test.cpp, which fails without the fix.
