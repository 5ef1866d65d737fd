# A first write did not wait for the sender's own cable

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The sender's card had no carrier for 6 s. Its first write gave -1 after 2 s, with `MC_TRANSFER_TIMEOUT` at 30.

**Cause.** The lanes' error for a port that is down was not among those that count as silence.

**Fix.** It is now. So is the lack of a route, as while a card is taken down or renumbered, if no lane has one. One lane alone does not count, since a peer may have a rail that this host never reaches, and its death would then take 30 s to tell.
A claimant of a name goes by the same word, so it no longer takes a holder that it has no route to for one that has gone.

**Cost.** A first contact with an address that is mistaken, and has no route, takes `MC_TRANSFER_TIMEOUT` to fail.

**Test.** `test_a_first_write_waits_for_the_senders`, of its cable and its route, in bindings/python/tests/mooncake_network_test.py.
