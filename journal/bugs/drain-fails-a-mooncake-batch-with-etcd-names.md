# A drain refused the registry's questions, and so failed an accepted Mooncake batch

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A batch whose peer was still being found in etcd gave -1, and the drain exited 0.

**Cause.** The question to a name's holder is a get, which the drain took for new work. A claimant could take that refusal for the holder's death.

**Fix.** The registry's questions and notices pass any drain.

**Test.** `Names.ADrainingNodeStillFindsAHolder` in tests/registry.
