# An inbox's totals fall when its node opens another

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it shows.** `stile_inbox_blocks_total` goes from 5 to 2, though totals should only grow. Prometheus takes that for a restart, and misses only what came since its last scrape.

**Cause.** `Tally::inbox` gives the present inbox's own counts.

**Fix.** The node's tally keeps the totals of the inboxes that have closed, and the metrics add them. `InboxStatus` still counts from its own inbox's opening.

**Test.** `test_a_nodes_total_of_blocks_outlasts_its_inbox` in bindings/python/tests/counts_test.py.
