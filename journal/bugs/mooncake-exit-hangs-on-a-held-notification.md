# An exit hung on a Mooncake transfer whose notification was held

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The receiver never called `get_notifies`, and a daemon thread was in `transfer_sync`. The sender was still exiting after 70 s.

**Cause.** [The limit on held work](x16-exit-hangs-on-a-full-inbox.md) did not watch an engine's transfers.

**Fix.** Every `Work` names its parts that a peer can hold, and the exit watches those. It asks again as it begins to wait for each `Work`, since a thread may have added some.

**Test.** `test_an_exit_cancels_a_mooncake_transfer_that_stays_held` in bindings/python/tests/confirmed_work_test.py.
