# `select` did not see a notification that an interrupt had put back

**Status:** fixed.

**Found by** an independent model that tested notifications.

**How it showed.** A signal handler raised inside `poll()`. The notification was kept, but `fileno()` was not readable
until another came.

**Cause.** It was kept in a list of which the descriptor knew nothing. An inbox has no such descriptor, and its waits
poll.

**Fix.** The binding keeps it, and its descriptor is readable while it has any or the queue's is. That takes two more
descriptors for each node whose notifications are awaited or selected.

**Test.** `test_a_notification_that_was_put_back_makes_the_descriptor_readable` in confirmed_work_test.py.
