# A dead NIXL peer ended a pool's wait for all other peers

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** A worker had notified a dead peer. Its later `WRITE` to one that was paused for 7 s was logged and lost.

**Cause.** [The wait](nixl-write-lost-silently-at-pool-end-or-exec.md) was made once for each silence, with one flag for all peers.

**Fix.** Retrying transfers are always waited for. Only a peer whose notifications have been logged already gets no second deadline for lone ones.

**Test.** `test_an_exec_waits_for_a_lone_notification_…` in bindings/python/tests/nixl_keeping_test.py.
