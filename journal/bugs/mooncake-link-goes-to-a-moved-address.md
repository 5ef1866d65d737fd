# Mooncake transfers to a living engine failed once its first address had moved to another engine

**Status:** fixed.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** An engine with four cards, named in etcd, lost its first address to a machine whose engine had the same port. Once a sender needed a new
or reset endpoint, up to 99% of its sound writes gave -1. No byte reached the other engine, whose keys differ.

**Cause.** `Link`'s endpoints (bindings/python/core/mooncake/link.cpp) and `_search.look` went by the bare address from etcd, not by the name's claim.
An endpoint with no connection takes whichever node answers first. Each failure reset it, and the race was run again.
So [a reset could succeed at the other node](reset-forgets-the-node-that-has-the-work.md) too.

**Fix.** With etcd, a link's three endpoints want the name, as those of `Registry::connect` do, and the table's handle is looked up while one such is open. They are made by the search that first finds
the process, and keep the claim through resets and redirects, so a known peer does not depend on etcd. The separate check of an engine that publishes no name has gone.
With `P2PHANDSHAKE` the name is that first address, and so it does now mean the other engine.

**Cost.** A first contact or a probe makes two requests to etcd and one more handshake, where it made one request ([at first, more](mooncake-first-write-to-old-peer-fails-at-20-ms.md)).
That counts against the half second in which the table of an engine that [tells no times](mooncake-takes-registration-after-call.md) must be read.
A dead peer's name whose port another engine has gives -1 after two seconds, not at once.

**Test.** `test_with_etcd_a_living_peer_is_reached_though_another_has_its_first_address` in bindings/python/tests/mooncake_test.py, which fails without the fix.
