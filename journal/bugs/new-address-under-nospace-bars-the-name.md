# A holder whose address changed in a full etcd could not be reached by name

**Status:** fixed.

**Found by** an independent model that tested names in etcd.

**How it showed.** `connect` gave `try_again` until the alarm was cleared.

**Cause.** The failed write of the new address ended the renewal before that was counted.

**Fix.** It counts once the look has shown that the name is still the holder's.

**Test.** `Succession.AHolderWhoseNewAddressAFullEtcdRefusesStaysSure` in tests/registry.
