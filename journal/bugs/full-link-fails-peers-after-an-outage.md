# On a crowded link, an outage of 0.8 to 1.5 s failed endpoints of a living peer

**Status:** fixed in part: it is left where each sender is a node of its own.

**Found by** independent testing of the core. The last release has it too.

**How it showed.** 180 trains went into links of 100 Mbit/s, and the target's lanes were killed for 1.5 s, three times. Up to 50 endpoints got `peer_failed`. With 16 trains, or at 1 Gbit/s, none did.

**Cause.** The [rest](../../docs/internals/protocol.md#a-crowded-link) ran down during the outage, at both ends. So those who got back first sent whole windows, and the queue dropped the handshakes of the others.
That was reasoned, and not traced.

**Fix.** A link that falls silent while connections trickle keeps its rest, for as long as their deadlines last (`Crowd::outage_until`). And a lane whose connection has been replaced begins with a random part of a rest.

| Failures in a run, on a busy machine | Before | After |
|---|---|---|
| The case above | 11 on average, in 6 runs | 1, in 8 |
| The same, with four runs at once on four cores | 34, in 4 | 18, in 8 |
| Packets are dropped instead, on links of 10 Mbit/s | 7, in 6 | 8, in 6 |

**Cost.** A crowd that really has gone leaves its rest behind for up to 3 s longer.

**What is left.** Connections that outlive the outage send all that they hold when TCP next tries, and no rest can recall that. Nothing puts a handshake ahead of those bytes in the queue.
Resting lanes no longer [send a piece once they go unheard](uneven-crowd-fails-more-at-30s.md). With packets dropped on links of 10 Mbit/s, 9 endpoints then failed in six runs, against 19, which may be chance.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** `CrowdOnALink.ItsRestOutlastsAnOutageThatItsMembersWould` and `Resting.LanesThatComeBackFromAnOutageSendAtDifferentTimesWithinARest` in tests/protocol/crowd_test.cpp, which fail without the fix.

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/full-link-survives-an-outage requires that. With 180 senders that were each a process, on four shared cores, three outages gave 182 failures in one run and 52 in another. None came before the first outage. [The old scenes](../requiring-the-old-scenes.md) has the method.
