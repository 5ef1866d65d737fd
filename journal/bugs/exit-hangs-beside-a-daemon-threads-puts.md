# An exit hung while a daemon thread kept putting to the same peer

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The receiver took no notifications, and a daemon thread used another endpoint. The sender was still exiting after 100 s.

**Cause.** The exit could not tell its endpoint in a snapshot, so it took any busy one to that peer for progress.

**Fix.** It asks the endpoint itself whether it is held, and at which operation.

**Test.** `test_a_daemon_threads_puts_do_not_prolong_an_exit` in bindings/python/tests/confirmed_work_test.py.
