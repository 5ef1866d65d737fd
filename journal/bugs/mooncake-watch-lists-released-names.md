# Each idle Mooncake sender had etcd list every released name once a second

**Status:** fixed. It was never released.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** A sender knew eight peers of wire version 5, and 30,000 released names still had their notes. That one sender kept a third of a core of etcd busy.

**Cause.** It [lists all names](mooncake-name-stays-with-ousted-process.md) unless there are over 128. But it counted only those that are held, and a listing also reads the notes that each released name leaves for a day.

**Fix.** Listings take at most a twentieth of the time, or come every 30 s. In between, and after one that has timed out, the peers take turns.

**Cost.** If a listing takes over 50 ms, a replaced peer of wire version 5 may be found out later.

**Test.** `test_a_slow_listing_is_not_repeated_each_second` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
