# A write whose region was closed under it did not name the rejection, if another call came first

**Status:** fixed.

**Found by** a test that failed once on a busy machine.

**How it showed.** The entry was `FI_ECANCELED`, as it should be, but its message was that of an operation behind a failed one.

**Cause.** The next operation was issued after the endpoint had failed, and before the completion had been collected. The `Peer` was
then stuck already, and took that completion for a later one.

**Fix.** It goes by whether a part has failed before.

**Test.** `Errors.TheRejectionIsNamedThoughAnotherCallMeetsItFirst` in tests/libfabric/error_test.cpp, which fails without the fix.
