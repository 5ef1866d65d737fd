# A standby ousted a living holder if a backup had that holder's predecessor

**Status:** fixed.

**Found by** an independent model that tried to break the fix of late restores.

**How it showed.** Two or three names of eight were lost, when a restored etcd came within reach 6 s after its election.

**Cause.** Only the claimant of a vacant name waited for holders that etcd may have forgotten.

**Fix.** So does one that has found the holder dead. That costs the first takeover under each leader about 3 s.

**Test.** `NewEtcd.KeepsAClaimantWaitingThoughTheBackupsHolderIsDead` in tests/registry.
