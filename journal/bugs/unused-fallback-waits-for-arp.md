# An outage of 1.2 s failed an endpoint, if what came back was a fallback that it had never used

**Status:** fixed in part: an outage of over 1.2 s can still fail work, if the kernel was already asking for that neighbour when it began.

**Found by** independent testing of the core with the kernel's default ARP timers.

**How it showed.** All four lanes went dark, and the fallback alone returned after 1.2 s. The endpoint failed at 2 s.

**Cause.** The fallback is dialled only once the fabric is in doubt, so its neighbour was unknown. The kernel asks at about 0, 1 and 2 s, and every rival only queues behind that.

**Fix.** An endpoint with work sends an empty datagram to the peer's fallback twice a minute, which has the kernel find the neighbour and keep it.
For work that begins in the outage, the kernel's third question comes just after the deadline. So if a dial is given up in the last second without ever
having left this machine (`SO_MEMINFO` shows that), the endpoint waits 250 ms more.

If the kernel began to ask earlier, its next question may be a whole second after the lane's return, and waiting for that would report every
absent machine after 3 s. A process without privileges cannot make it ask sooner, so [ports.md](../../docs/ports.md#the-fallbacks-neighbour) has the settings for the rest.

**Cost.** That datagram, and an entry in the kernel's table of neighbours for each peer's fallback. A machine on the same network that answers no ARP request gives `peer_failed` after 2.25 s.

**Test.** `Rails.TheFallbacksNeighbourIsKnownBeforeItIsEverDialled` and `RailsTimed.AFirstContactOutlastsAnOutageThatEndsAfterTheKernelsSecondQuestion` in
tests/ports/wiring_test.cpp, which fail without the fix. What is left is shown by tests/known/unknown-neighbour-outlasts-an-outage, which is expected to fail.
