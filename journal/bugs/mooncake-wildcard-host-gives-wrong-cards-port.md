# An engine that was given 0.0.0.0 and several cards was unreachable by all but the first

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors.

**How it showed.** LMCache listened on 0.0.0.0 and advertised a card that was not the first. Every transfer to it was refused.

**Cause.** Each card's lane took a port of its own, and the engine told only the first.

**Fix.** The first lane of each card gets the same port, unless the settings give it one. If they give different ones, `initialize` names the hosts that will not do.

**Test.** `test_an_engine_that_is_given_a_wildcard_is_reached_by_each_card` in bindings/python/tests/mooncake_ports_test.py.
