# Forty bytes from a stranger fired `StileDataDamaged`

**Status:** fixed. `stile_damaged_connections_total` still counts them, as it must count a flipped bit, from which they cannot be told.

**Found by** independent testing of the operator's tools.

**How it showed.** Someone with no key sent the magic and 32 zeros. That was logged as damage, on which the alert has the operator suspect the hardware for an hour.

**Cause.** Any handshake with a wrong checksum was reported as the event `damaged`, though anybody can send one.

**Fix.** It is that only once the opening's voucher has shown the key. Before, it is `refused`, with a reason that names both causes. So it takes someone who can replay a member's opening, or a cluster with no key.

**Cost.** Real damage to a dialler's opening, or to any of the handshake of wire version 5 or older, is logged as a refusal. It fires `StileConnectionsRefused` if it goes on.

**Test.** `Refusals.AStrangersBadChecksumIsNotReportedAsDamageOfTheLane` in tests/hostile/refusals_test.cpp, which fails without the fix.
