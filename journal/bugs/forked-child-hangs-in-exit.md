# A forked child that only called `exit()` now and then hung for ever

**Status:** fixed.

**Found by** independent testing of the C API.

**How it showed.** One thread made an endpoint for each request, while another forked children that called `exit(0)`. About one child in 3,000 never ended.

**Cause.** An I/O thread called `strerror` for each connection that ended with an error, and that holds the locale's lock while it looks for a translation.
libcurl loads libp11-kit, whose destructor frees a locale, and so waited in the child for a thread that was not there. The child's stack was seen; that ours held the lock is inferred.

**Fix.** The library's threads word errors with `values::errno_text`, which takes no lock.

**Cost.** These messages are no longer translated.

**Test.** `LocaleLock.IsNotTakenToSayWhyALaneFailed` in tests/node/locale_lock_test.cpp, which fails without the fix.
