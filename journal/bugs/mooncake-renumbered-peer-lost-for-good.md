# A Mooncake peer that got a new address was never reached again by the engines that knew it

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** The peer's card lost its address and got another, and etcd had the new one. Every transfer from an engine
that knew it gave -1, naming the old address.

**Cause.** The search found the same process, so the link was kept, and its endpoints had no lane left to learn from.

**Fix.** New endpoints could not shut out the old ones' late bytes. So `Endpoint::redirect` gives an endpoint a new address, and
the link calls it when its process is found elsewhere.

**Test.** `test_a_peer_that_is_renumbered_is_reached_at_its_new_address` in bindings/python/tests/mooncake_network_test.py,
which fails without the fix. `GivenOneLane.RedirectedItDialsTheNewAddressAndNoLongerTheOld` in tests/node/learning_test.cpp
tests the new call.

**It does not say that the process is dead.** `redirect` ends no doubt: it only changes the lanes by which a newcomer is judged. And a link is only redirected to where its own process has just
shown its table's key. A successor gets a new link.
