# With its first lane down, a Mooncake peer was never found again after a failure

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Transfers worked over the other three lanes until the peer was paused for two seconds. After that each gave
-1.

**Cause.** After a failure the engine dialled only the port in the peer's name.

**Fix.** It [tries the known process too](mooncake-needs-etcd-to-reach-known-peer.md), on all its lanes. A true first contact by
a port that is down still fails: the name is all that the sender has, and nothing in it leads to another port.

**Test.** `test_a_known_peer_is_reached_again_without_the_lane_that_is_in_its_name` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
