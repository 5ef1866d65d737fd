# Threads that poll one agent put a sender's notifications out of order

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** several threads call `update_notifs` on one agent, while one sender sends numbered notifications. `check_remote_xfer_done` makes the same call. all arrive once, but later ones stand before earlier ones.

**Cause.** bindings/python/stile/nixl/_agent.py:297 takes a batch without the interpreter's lock, and appends it afterwards. Another thread can take and append the next batch first.

**Fix.** One call takes and appends, and keeps the interpreter's lock meanwhile.

**Test.** `test_threads_that_poll_keep_a_senders_order` in bindings/python/tests/nixl_answers_test.py.
