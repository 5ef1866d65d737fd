# Beside a node of 0.3, a late write could land, and a replaced node could get its name back

**Status:** fixed, by refusing such nodes.

**Found by** independent models that read the manual's limits against its promises.

**How it showed.** A dead sender's NIXL write landed on a later transfer. Under a slewed clock a write landed after it had failed. A replaced node had its name again after a day.

**Cause.** Each guard needs both ends, and the handshake admitted a node that had none of them.

**Fix.** [A node talks only to 0.4 and later](../refusing-0.3.md).

**Cost.** A cluster of 0.3 is upgraded in two steps.

**Test.** `InMemory.ANodeOf03IsRefused…` in tests/lanes, and `AnOutdated…` in tests/registry and tests/transfers.
