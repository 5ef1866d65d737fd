# After a restore of etcd with its living predecessor, a Mooncake peer's memory was refused until a probe

**Status:** fixed, but for what is left of [the name's leading to that predecessor](mooncake-first-write-after-restore-lands-in-ousted-process.md).

**Found by** independent testing of the Mooncake engine.

**How it showed.** A sender was using a peer. Etcd was restored from a backup that had the peer's predecessor, which still ran. The peer soon had its name back, and every write to it gave -1 from then on.

**Cause.** The sender took the predecessor for a restart of the peer, and the peer for a second restart. So the peer's addresses were [those of a process that had gone](k1-mooncake-writes-into-restarted-peer.md).

**Fix.** A search asks a process whether it has lost the name before that takes the known one's place. Just after an outage, it also waits for the holder to renew.

A process that comes back to a name is still refused its own addresses. To the sender, a living peer that returns looks like an ousted one that a backup has brought back, and writes to that one must fail.

**Cost.** That of the other fix.

**Test.** `test_nor_is_it_taken_for_a_restart_of_its_living_successor` and `test_nor_is_that_one_taken_for_a_restart` in bindings/python/tests/mooncake_restore_timed_test.py, which fail without the fix.
