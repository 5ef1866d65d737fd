# An outage of 1.2 s failed an endpoint, if what came back was a fallback that it had never used

**Status:** fixed in part: work that begins in an outage, towards a neighbour that the kernel does not know, still depends on the kernel's timers.

**Found by** independent testing of the core with the kernel's default ARP timers.

**How it showed.** All four lanes went dark, and the fallback alone returned after 1.2 s. The endpoint failed at 2 s.

**Cause.** The fallback is dialled only once the fabric is in doubt, so its neighbour was unknown. The kernel asks at about 0, 1 and 2 s, and every rival only queues behind that.

**Fix.** An endpoint with work sends an empty datagram to the peer's fallback twice a minute, which has the kernel find the neighbour and keep it.
A process without privileges cannot make the kernel ask sooner, so [ports.md](../../docs/ports.md#the-fallbacks-neighbour) has the settings for the rest.

**Tried for the rest, and undone.** The kernel's third question comes just after the deadline, and `SO_MEMINFO` shows that a dial has never left the machine. An endpoint
with such a dial waited 250 ms more. A first contact then outlasted an outage of 1.2 s, after 2.04 s. But every absent machine on the same network was reported
after 2.25 s, which breaks the two seconds for a far commoner case. And if the kernel had begun to ask 0.6 s before the work, an outage of 1.6 s still failed it.
The only other way seen is for the peer to ask for our link address, which teaches the kernel its own. That needs a broadcast for it to answer, and so a change on the wire. It has not been tried.

Since [the new search](../the-new-search.md), the verdict waits 100 ms for its last questions, and so for the kernel's third. First contacts then outlasted outages of 1.2 to 1.9 s. The case in which the kernel had begun 0.6 s earlier is left, and the known scene now has it.

**Cost.** That datagram, and an entry in the kernel's table of neighbours for each peer's fallback.

**Test.** `Rails.TheFallbacksNeighbourIsKnownBeforeItIsEverDialled` in tests/ports/wiring_test.cpp, which fails without the fix. The first contact is tests/scenes/first-contact-waits-for-its-neighbour.
What is left is shown by tests/known/unknown-neighbour-outlasts-an-outage, which is expected to fail.
