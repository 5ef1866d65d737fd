# `fi_cq_readerr` wrote to freed memory when an entry was used twice

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** The usual loop, with one `fi_cq_err_entry`, corrupted the heap when the second message was longer
than the first.

**Cause.** The queue lent its own string and set `err_data_size`. In the next call that looked like the caller's buffer,
and the string had been freed.

**Fix.** The size stays 0 when the text is lent, and the lent buffer has a fixed size and address.

**Test.** `Errors.AnEntryThatIsUsedAgainIsNotTakenToBringABuffer` in tests/libfabric/error_test.cpp, which fails without
the fix.
