# With names in etcd, a write to a paused peer failed as the peer woke

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A known peer was paused for 5 s, with `MC_TRANSFER_TIMEOUT` at 30. A write made meanwhile gave -1 at the moment that the peer resumed.

**Cause.** The search for its name had failed after two seconds. The peer's answer came before its next renewal, and so did not count. No second search was made if a process was known.

**Fix.** Searches go on until the timeout while the name's holder is silent, whether a process is known or not. After a silence they go on if the name is vacant or unrenewed too, since a long pause outlasts the entry in etcd. A first search that finds it unrenewed is repeated once, as the end of a pause may have used up its wait. So a peer that answers but stays cut off from etcd may now take two such waits to fail.

**Test.** `test_and_for_one_whose_name_is_in_etcd` and the next, in bindings/python/tests/mooncake_outage_timed_test.py.
