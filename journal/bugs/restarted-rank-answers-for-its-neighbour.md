# After a host's ranks restarted, one answered for another

**Status:** fixed, between nodes that both have feature bit 2.

**Found by** an independent model that read the known issues.

**How it showed.** Eight ranks of one lane shared a range of eight ports, and restarted. A lookup by rank 0's old address, with its incarnation, gave another rank's value in 5 of 6 runs.

**Cause.** Whoever had all of a lost process's ports counted as its successor, even if it had drawn them by lot.

**Fix.** [Chosen ports make no successor](../chosen-ports.md).

**Test.** `ChosenPorts.*` in tests/node.
