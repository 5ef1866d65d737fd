# Taking the status of a dead process's batches failed transfers to its living successor

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** After a rolling restart under one name in etcd, nine of nine writes to the new process gave -1 while another
thread collected the old batch ids.

**Cause.** The lock and the last verdict belonged to the name. Repeats on the old link held the one and set the other.

**Fix.** Queues, doubt and verdicts belong to the link, and a link to one process. The name only leads to it.

**Test.** `test_the_batches_of_a_process_that_has_gone_do_not_hold_up_its_successor` in
bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
