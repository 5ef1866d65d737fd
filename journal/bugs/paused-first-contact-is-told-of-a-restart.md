# A sender that was paused in a first contact got peer_restarted from a living peer

**Status:** fixed in part. If the first flight was lost, and the pause follows that, 72 of 160 still fail.

**Found by** an independent model that tested [the shorter first contact](../a-shorter-first-contact.md), which it came with. It was never released.

**How it showed.** Senders were stopped for 55 s, a millisecond after they had begun 160 first contacts, while other clients came and went. Then 75 failed. No work was applied wrongly.

**Cause.** The proof waited in the socket, and the target hung up after 3 s. The sender woke, bound itself to the reserved session, and wrote to the dead connection. Its next hello named that session.
The target had forgotten later ones meanwhile, and so could not be sure that this one had never begun.

**Fix.** No work goes with a hello whose dial is over a second old. And the target now tells its last 512 forgotten sessions apart, where it kept only the highest number.

**What is left.** Once work has left, neither end can tell a session that never began from one that was forgotten. So it is for any work that is lost with its connection before such a pause. Work that waited for a welcome was spared that for one round trip more.

**Test.** `AFirstHello.TakesNoneIfItsNodeWasStoppedSinceTheDial` and `AReservedSession.BeginsThoughLaterOnesHaveBeenForgotten`, in tests/protocol/first_hello_test.cpp. `AReservedSession.KnownIssueIsOutlivedByManyLaterOnes` shows what is left.
