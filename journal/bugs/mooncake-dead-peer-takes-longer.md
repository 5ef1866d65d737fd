# One transfer to a dead Mooncake peer took 2.5 s to fail, or 4.5 s if the peer was looked for

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** So it did in every run, against the two and four seconds that were promised.

**Cause.** Half a second went on the question about the table, and only then did the transfer's own two seconds begin. A search
came after those.

**Fix.** The question's failure is the transfer's. A search begins beside it after one second, and is not waited for if the
addresses are the dead process's. That makes 2 s, or 3.

**Test.** `test_a_dead_peer_gives_its_verdict_in_two_seconds_also_when_it_is_looked_for` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
