# A libfabric peer that was first met by a relay took another node's work

**Status:** fixed.

**Found by** the provider's model test.

**How it showed.** Two nodes listed one private lane first. One was used by a relay and then by its name. With no fault, writes by the other's name gave `FI_EKEYREJECTED`.

**Cause.** A `Peer` that had been told no lanes itself was joined, without a question, by any address with its first lane.

**Fix.** Only an address whose lanes are nested with its own joins it so.

**Test.** `Model.WithNoFaultNothingFailsHoweverTheNodesAreSpelt` in tests/fabric_model, which fails without the fix.
