# One pause left a name's holder unsure for as long as etcd was slow

**Status:** fixed.

**Found by** an independent model that tested names.

**How it showed.** After a pause of 3.5 s, every `connect` gave `try_again` while etcd took 0.8 s for each request, or 2.5 s for writes, or was full and had a silent member.

**Cause.** A holder that has looked dead [writes its record again](x31-stale-verdict-ousts-living-holder.md), and its next renewal waited for that. So it was out of touch again, or looked dead again. A write that timed out was repeated even if it had landed.

**Fix.** `Rebuttal` makes the write on a thread of its own, and no renewal is put off for it. It is done once a look shows a later revision of the record. What makes a holder sure has not changed.

**Test.** `Succession.AHolderThatHasLookedDeadIsSureAgainThoughItsWritesGetNoAnswer` in tests/registry.
