# To await a release slows a backlogged outbox thirty times

**Status:** fixed.

**Found by** an independent model that tested the core under load.

**How it shows.** With 300,000 small blocks queued, `flush_async(until="released")` leaves most of them pending after 25 s. With `until="arrived"`, or the blocking `flush`, all are done in about 4 s.

**Cause.** Each try that times out lists and sorts every pending block, under the outbox's lock, and `flush_async` tries at every ring of the bell.

**Fix.** The binding lists the blocks when the flush begins, ends or times out. In between it polls with a flush of the same end and an empty range, which lists nothing.
To await the blocks' arrival first would have been simpler. But a dead peer would then have taken two deadlines to fail the flush: one for the pending blocks, and one for the held ones.
A caller in C++ or C that polls with a short timeout still pays for the list each time.

**Test.** `test_to_await_a_release_does_not_list_the_backlog_at_each_ring` in bindings/python/tests/releases_test.py, and tests/scenes/released-flush-keeps-its-pace.
