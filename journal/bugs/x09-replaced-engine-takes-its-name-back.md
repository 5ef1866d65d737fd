# A replaced engine took its name back while its successor restarted

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** A write by name landed in the replaced engine, and the successor could not claim the name again.

**Cause.** A release deleted the only record of the later claim.

**Fix.** A release moves the record to `NAME released`, where it stays for its day and ends every earlier claim. Each write is on condition that this key too is unchanged. See [the design](../what-etcd-forgets.md).

**Tried, and undone.** A mark that was written only by a claim that had seen its predecessor. It missed one that etcd had forgotten, a successor that came and went between the sleeper's look and its write, and it stayed for good.

**Cost.** A release takes four requests, not two, and leaves a key and a lease for a day.

**Test.** `Succession.AReleasedClaimEndsAnEarlierOneAndBarsNoNewOne` and the three after it, in tests/registry.
