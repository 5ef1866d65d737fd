# A NIXL write to a paused peer was lost in silence at the end of a pool, or at exec

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The receiver was paused for 6 s, or dead. An unchecked `WRITE` and a notification never arrived, and the sender said nothing.

**Cause.** The agent waited only two seconds for a silent peer. [An earlier fix](pool-task-end-drops-nixl-notifications.md) took away the logging there, along with the giving up.

**Fix.** It gives silent peers the deadline. Then it logs what has failed, and what the process's end would cut off, and gives nothing up. A peer that stays silent does not hold up each later task for so long again.

**Test.** `test_an_exec_waits_for_a_peer_…` and `test_an_exec_logs_…` in bindings/python/tests/nixl_keeping_test.py. `test_an_exec_that_fails_gives_no_notification_up` demanded the silence that was the bug, and now demands the line.
