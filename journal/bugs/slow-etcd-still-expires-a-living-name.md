# A living node's name expired while etcd took 1.7 s for each answer

**Status:** fixed, if the lease is longer than two answers and a renewal's interval.

**Found by** independent testing of names in etcd.

**How it showed.** With a lease of 5 s, or the default one and `--advertise`, the name was missing half of the time.

**Cause.** A late renewal writes the entry again. That takes up to six requests, and only the first renewed the lease.

**Fix.** The lease is also renewed between those requests, once a quarter of it has passed.

**Cost.** Those requests.

**Test.** `SlowEtcdTimed.ALeaseOutlastsTheRequestsThatWriteItsEntryAgain` in tests/registry/outage_test.cpp, which fails without the fix.
