# A NIXL program that ended in a short outage lost its last notification

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** Every lane was cut for 7 s. The program called `send_notif` and ended, with status 0. The notification never arrived.

**Cause.** The exit and `close()` waited two seconds for what stood still, and not the agent's deadline. The exit did the same with a transfer. It also waited again for messages that it had given up.

**Fix.** Each notification gets the deadline, from when it was sent or its peer last took one. The exit waits for a transfer that is retrying, which its own deadline ends.

**Not chosen.** To give up sooner on a host that refuses connections. A firewall may do that in an outage, and NIXL's transfers ride that out too.

**Cost.** An exit just after work for a dead peer takes 10 s, where it took about 6.

**Test.** `test_the_end_rides_out_an_outage_as_a_transfer_would` in bindings/python/tests/nixl_notifications_test.py.
