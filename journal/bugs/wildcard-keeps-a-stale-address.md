# A node on a wildcard advertises for life the address that it began with

**Status:** open.

**Found by** an independent model that tested the operator's tools.

**How it shows.** With `--host 0.0.0.0:7000`, the node advertises a lost address after its host is renumbered, or 127.0.0.1 if its card was late. Peers get `peer_failed`, even by what `resolve` of the live address gives. 0.3.0 does so too.

**Cause.** `Config::on_host` writes its guess into each lane's `advertise`, which is fixed.

**Fix.** None was tried. The node cannot tell that guess from a floating or translated address that an operator gave, which it must keep. That takes an addition to `LaneConfig`. Lanes that name a card, as `%eth0:7000` does, follow its address.

**Test.** `test_known_issue_a_wildcard_keeps_the_address_that_it_began_with` in bindings/python/tests/host_names_test.py passes only while it sees the bug.
