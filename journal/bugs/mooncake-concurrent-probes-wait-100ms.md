# When threads probed one sound Mooncake peer, many calls slept for 100 ms

**Status:** fixed.

**Found by** independent testing of the reworked Mooncake engine.

**How it showed.** With two or more threads, a third to a half of the probes took 0.11 s, and not 3 ms.

**Cause.** While one search for a name is unanswered, the next is held back for up to 100 ms. It slept all of that, though the
first had ended a millisecond later.

**Fix.** The next search begins as soon as the one before it ends.

**Test.** `test_a_search_that_waits_for_the_one_before_it_begins_when_that_ends` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
