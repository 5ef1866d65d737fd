# A holder whose record was deleted revoked its own lease

**Status:** fixed.

**Found by** an independent model that tested names in etcd.

**How it showed.** Its entry was missing for one renewal.

**Cause.** It took any entry whose record was not its own for a predecessor's.

**Fix.** It revokes only another lease than its own.

**Test.** `Succession.AHolderWhoseRecordWasDeletedKeepsItsEntry` in tests/registry.
