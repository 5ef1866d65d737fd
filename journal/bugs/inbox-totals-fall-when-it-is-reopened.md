# An inbox's totals fall when its node opens another

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** `stile_inbox_blocks_total` goes from 5 to 2, though totals should only grow. Prometheus takes that for a restart, and misses only what came since its last scrape.

**Cause.** `Tally::inbox` gives the present inbox's own counts.

**Fix.** None was tried. `InboxStatus` promises counts since the inbox was opened, so the metrics need totals of their own in the snapshot.

**Test.** `test_a_nodes_total_of_blocks_outlasts_its_inbox` in bindings/python/tests/known_counts_test.py, which is expected to fail.
