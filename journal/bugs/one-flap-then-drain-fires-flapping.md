# One flap fired `StileLaneFlapping`, if the node then lost most of its peers

**Status:** fixed.

**Found by** independent testing of the alert rules.

**How it showed.** A lane of a node with 32 endpoints flapped once, the endpoints were closed, and the alert fired.

**Cause.** The rule compared the `down` events of 15 minutes, one for each peer, with the number of peers now.

**Fix.** It compares them with the most peers that the node had in those 15 minutes.

**Test.** "one flap is not many when the peers have left" in tests/operations/alerts_test.yml, which fails without the fix.
