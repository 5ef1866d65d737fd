# An outage of 3 s failed a Mooncake write, and so hung a vLLM request

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors.

**How it showed.** Every lane was cut for 3 s under a write. It gave -1. vLLM 0.10.2 never answered the request, and prefill kept its blocks for good.

**Cause.** Mooncake gives a transfer 30 s, so its connector has no path for a failure. The engine gave up after 2 s, and no setting changed that.

**Fix.** A peer may be silent for `MC_TRANSFER_TIMEOUT` seconds, 30 by default: under a transfer, under the question before it, and at first contact. It limits a silence and not a transfer's age, so long transfers that move are left alone.

A longer deadline alone would have made every dead process cost 30 s, where Mooncake fails at the refused connection. So `Transfers::give_up_on_absent_peers()` keeps two seconds for a peer whose lanes all refuse. The cost is that a host that has lost power is now given up after 30 s. Mooncake raises a timeout below 5 to 5; here 2 is taken, which gives the old times. The older tests and the Python history run with that, so their limits are unchanged.

The first version broke two older cases. With etcd away too, 30 s for a paused peer outlasted its name lease; a transfer that has not begun now gives that peer two seconds. And a first contact was repeated though the host had no route at all.

**Test.** bindings/python/tests/mooncake_outage_timed_test.py. Its outages fail without the fix.
