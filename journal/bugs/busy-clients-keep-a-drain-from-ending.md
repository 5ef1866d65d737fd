# Clients that were busy until they exited kept a drain from ending

**Status:** fixed. It was caused by [a fix](drain-takes-a-hang-up-for-an-end.md), and was never released.

**Found by** an independent model that tested that fix.

**How it showed.** Clients came 1.3 s apart from 10 ms away, each got 8 to 16 MB, and exited. The drain never ended.

**Cause.** Each said three times that it had work, and so was awaited until its ports had refused for two seconds. The next had come by then.

**Fix.** Each [says goodbye](../a-drain-needs-a-word.md) as it closes its node. What it had answered [no longer counts](polled-drain-forgets-a-latecomer.md).

**What failed.** At first a sender that came near the drain's end was gone as soon as it had hung up and its ports refused. But a firewall can do both to a living one.

**Test.** tests/scenes/drain-ends-beside-long-gets; `ADrainNearItsEnd.EndsThoughEachClientIsBusyUntilItStops` in tests/operations.
