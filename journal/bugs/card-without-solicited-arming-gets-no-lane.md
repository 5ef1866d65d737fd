# On a card that cannot arm for solicited completions, no lane worked

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** With Soft-RoCE made to refuse as Azure's MANA is reported to, both nodes started, and every connection ended with "RDMA: fatal error".

**Cause.** The refusal was taken for a failure of the queue pair.

**Fix.** A queue that is refused asks for every completion from then on. On such a card each send costs a wakeup.

**Test.** `RdmaDriver.ThatCannotTellOfSolicitedCompletionsAloneTellsOfAll` in tests/rdma, which fails without the fix. It has run only on that stand-in.
