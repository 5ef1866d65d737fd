# A claimant ousted a holder that was answering and renewing

**Status:** fixed in part: not if the holder still cannot reach etcd.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** The holder was paused and found dead. The claimant was then held up, and took the name when the holder had been well for 1.5 s.

**Cause.** The claimant's write is on condition that the name's keys are unchanged, and a renewal changed none.

**Fix.** A holder that has gone unrenewed for long enough to look dead writes its record again in that renewal.

**What is left.** A holder that wakes and still cannot reach etcd can leave no sign there, so a verdict from before it woke stands.

**Cost.** One write by each holder after an outage.

**Test.** `Succession.AVerdictLapsesOnceTheHolderHasRenewed` in tests/registry.
`NamesKnownIssue.AVerdictStands…` there shows what is left.
