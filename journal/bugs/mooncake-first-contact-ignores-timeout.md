# A first write did not wait for the sender's own cable

**Status:** fixed in part: a host that has no route to the peer still gives up after two seconds.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The sender's card had no carrier for 6 s. Its first write gave -1 after 2 s, with `MC_TRANSFER_TIMEOUT` at 30.

**Cause.** The lanes' error for a port that is down was not among those that count as silence.

**Fix.** It is now. A host with no route to the peer at all still gives up after two seconds, [as before](vllm-mooncake-short-outage-hangs-request.md).

**Test.** `test_a_first_write_waits_for_the_senders_own_cable` in bindings/python/tests/mooncake_network_test.py.
