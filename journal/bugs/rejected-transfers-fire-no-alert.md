# `StileOperationsRejected` never fired for transfers

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Every push failed with `out_of_bounds`, and the metric stayed at 0.

**Cause.** It counted errors that stick to an endpoint, and a transfer's rejection is soft.

**Fix.** A transfer that is rejected counts once in that metric. Refusals that Stile expects, of an overtaken ticket or of an outbox's slot, do not.

**Test.** `Alerts.ARejectedTransferIsCountedOnceByItsCode` in tests/transfers.
