# On a ration and a busy machine, endpoints fail beside a sound fallback if the fabric's MTU is broken

**Status:** fixed.

**Found by** independent testing of the core. 0.2.1 has it too.

**How it showed.** A node with 1,024 descriptors had 800 endpoints, each with a block of 8 KiB every 300 ms. The fabric dropped packets of over 1,000 bytes, and the fallback was sound.
There were 400 to 790 `peer_failed` in 10 s. It needs busy cores: it showed in five runs of five with four to nine scenes at once on four to eight cores, and in neither of two with two at once.
With 16,384 descriptors none failed, nor in one run with 400 endpoints.

It also showed when 511 endpoints began at once, to a peer 100 ms away, and two lanes connected and then dropped packets of over 100 bytes. About 200 failed beside two sound lanes.
That too needs busy cores: it did not show in two runs by themselves.

**Cause.** An endpoint that has one descriptor gives the next turn to a lane whose port [has answered another endpoint](../../docs/internals/protocol.md#a-lane-that-comes-back), and of several such to the first in order.
A port counts as having come back if this endpoint has not connected to it for a second. In a crowd the broken lanes answer somebody all the time, and a turn on each takes 250 ms and a handshake.
So once three turns took a second, one of them was always due again. A trace showed endpoints that went round the fabric for their whole two seconds, and never dialled the fallback.

**Fix.** `Rationer::dial_for_news()`. Among lanes that have news, one that has connected in this silence comes last, and once there is such a lane a fallback comes first.
Before it goes first again, each lane that has not connected has a glance, which its news does not cut short. Without news nothing has changed.

| Six scenes at once on four cores | `peer_failed` before | After |
|---|---|---|
| The broken MTU | 733 to 782 in each of six runs | None in ten runs of twelve, and one in each of the others |
| The two mute lanes | 159 to 267 in five runs of six | 13 in one run of six |

**Cost.** Once a lane has connected in a silence, a fabric lane that comes back may wait for one turn of the fallback. If it is that same lane, it may wait for a turn or a glance of each other.

**What is left.** Each turn begins with a wait in line for a descriptor, which was seen to take up to 900 ms and counts against the two seconds. Two or three turns on broken lanes can then use them up.
That was traced before the fallback was put first. The failures that remain since have not been traced, and no fix has been tried for them. Not to count the wait would report dead peers late.

**Test.** `FewDescriptorsAmongMuteLanes` in tests/protocol/few_descriptors_test.cpp, whose two cases fail without the fix. The simulator passes no news between endpoints, so it does not see this.

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/few-descriptors-survive-a-broken-mtu requires that. What was left went with [the rations](../a-cache-of-connections.md): a wait for a descriptor no longer counts against the peer. With 250 different peers and 320 descriptors, none failed in three runs on busy cores. [The old scenes](../requiring-the-old-scenes.md) has the method.
