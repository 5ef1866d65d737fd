# A Mooncake engine kept for ever what it knew of every peer that had gone

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Forty dead peers of 5,000 buffers each, all under names of their own, left 51 MiB behind.

**Cause.** Nothing was ever pruned.

**Fix.** The engine's thread drops a copy of a table that has gone unused for 20 to 40 s. What remains of a name is its idle
endpoints and the ranges that it has had, which guard against late bytes and restarts. Those go when there are over 1,024 names,
for the ones that have gone unused for an hour.

**Cost.** The first transfer after such a rest reads the table again. A name that has been forgotten is a first contact: a
restart in the meantime goes unnoticed.

**Test.** `test_what_is_known_of_a_peer_that_goes_unused_is_let_go` in bindings/python/tests/mooncake_test.py, which fails
without the fix. (It shortens those limits, and so cannot run at all on the old code.)
