# A write of a closed libfabric domain landed on the next domain's confirmed one

**Status:** fixed.

**Found by** an independent model that read the manual's limits against its promises. The test then showed it.

**How it showed.** A write was held up on two lanes, and its domain was closed. Another domain wrote the same word by the other lanes, and saw success. The first write then replaced it.

**Cause.** A domain keeps the endpoints of failed writes until they are reset. They went with it, and the next domain is another node.

**Fix.** `fi_close` of a domain waits until those resets have been answered, or the writes have expired. That also protects the next process.

**Cost.** That close takes up to 2.4 s, if work to a silent or replaced peer has just failed or been cancelled.

**Test.** `Recovery.AWriteOfAClosedDomainDoesNotLandOnOneOfTheNext` in tests/libfabric.
