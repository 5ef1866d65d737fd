# One lane that passed only small packets kept the work from a far fallback

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** With a fallback of 200 ms or more, one or two endpoints in six failed after 30 s.

**Cause.** A rival replaced the bad lane's connection before the fallback's report could move its work. That did not count as a try, so the same lane got the work again.

**Fix.** While the fabric is on probation, a connection that gives way to its rival has lost its work.

**Test.** `FalseFabric.WithOneLaneLeftDoesNotKeepWorkFromAFarFallback` in tests/protocol.
