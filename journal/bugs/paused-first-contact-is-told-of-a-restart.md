# A sender that was paused in a first contact got peer_restarted from a living peer

**Status:** fixed, but for a pause in the microseconds between composing a first flight and writing it, or one that follows a lost first flight.

**Found by** an independent model that tested [the shorter first contact](../a-shorter-first-contact.md), which it came with. It was never released.

**How it showed.** Senders were stopped for 55 s, a millisecond after they had begun 160 first contacts, while other clients came and went. Then 75 failed. No work was applied wrongly.

**Cause.** The proof waited in the socket, and the target hung up after 3 s. The sender woke, bound itself to the reserved session, and wrote to the dead connection. Its next hello named that session.
The target had forgotten later ones meanwhile, and so could not be sure that this one had never begun.

**Fix.** No work goes with a hello whose dial is over a second old. And the target now tells its last 512 forgotten sessions apart, where it kept only the highest number.

**Test.** `AFirstHello.TakesNoneIfItsNodeWasStoppedSinceTheDial` and `AReservedSession.BeginsThoughLaterOnesHaveBeenForgotten`, in tests/protocol/first_hello_test.cpp.
