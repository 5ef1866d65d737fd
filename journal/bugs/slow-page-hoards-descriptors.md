# An endpoint that waited for a slow page held some 60 of the target's descriptors

**Status:** fixed.

**Found by** independent testing of [the fix for small puts](small-put-fails-on-a-slow-page.md).

**How it showed.** While one small put waited for its page, the target had 46 more descriptors open. It had 61 if the endpoint was reset, and over 100 if the origin kept to one lane.

**Cause.** A hello that could not have the session's lock tried again for three seconds, and did not look at its socket meanwhile. Its origin had hung up after 150 ms, and dialled the next.

**Fix.** A hello that has been held up ends as soon as its dialler has hung up. The same cases now take 4 to 10.

**Test.** `ASlowPageUnderTheLock.KeepsNoConnectionWhoseDiallerHasGivenUp` in tests/faults/slow_page_test.cpp, which fails without the fix.
