# Standbys ousted living holders when a restored etcd had space again

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A backup from before ten agents' claims was restored under a quota that it exceeded. At `alarm disarm`, standbys took three of the names in one run, and seven in another.

**Cause.** [The wait for forgotten holders](standby-still-ousts-living-holder.md) ran out while those could not write.

**Fix.** A holder whose entry a full etcd refuses revokes the lease by which claimants count that wait. It can be granted again only once etcd takes writes.

**Cost.** The first claim after such an alarm waits 3 s.

**Test.** `Succession.TheWaitForAForgottenHolderCountsOnly…` in tests/registry fails without the fix.
