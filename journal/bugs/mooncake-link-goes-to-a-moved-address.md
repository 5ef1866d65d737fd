# Mooncake transfers to a living engine fail once its first address has moved to another engine

**Status:** open.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** An engine with four cards, named in etcd, lost its first address to a machine whose engine had the same port. Once a sender needed a new
or reset endpoint, up to 99% of its sound writes gave -1. No byte reached the other engine, whose keys differ.

**Cause.** `Link`'s endpoints (bindings/python/core/mooncake/link.cpp) and `_search.look` go by the bare address from etcd, not by the name's claim.
An endpoint with no connection takes whichever node answers first. Each failure resets it, and the race is run again.
So [a reset can succeed at the other node](reset-forgets-the-node-that-has-the-work.md) too.

**Fix.** None has been tried yet. The likely cure is to give those endpoints and the lookup the claim, as `Registry::connect` does, without
making a known peer depend on etcd.

**Test.** tests/known/mooncake-link-goes-to-a-moved-address, which is expected to fail.
