# Work failed after 30 s beside a lane that passed TCP and no datagrams

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** The fabric dropped TCP and passed UDP, and the fallback did the opposite. Eleven of twelve endpoints failed after 30 s, while the twelfth used the fallback. So did three of twelve when a lane and the fallback were cut and the rest passed no UDP. The old search moved in 0.01 s.

**Cause.** Dials went only to lanes that answered while any did, and the slow timetable waited for none to. A sibling's answers by TCP kept the deadline and its last call away, made every lane seem untried so that the fallback was chosen each time, and earned no dial once the peer had ever answered a datagram.

**Fix.** Each earned dial after the first takes one of the other lanes with it. An endpoint whose peer lives goes by its own dials, and prefers the fallback once. On a clear way a sibling's answer earns a dial of a lane whose question is unanswered. [The search](../dials-that-answers-earn.md) says why none of that is done in a full queue.

**Test.** `AFabricThatPassesOnlyDatagrams.*` and `ALaneThatOnlySeemsToWorkAfterAnOutage.*` in tests/protocol/search_test.cpp, and `AnEndpointWithSiblings.FollowsThemToALaneThatPassesNoDatagrams...`.
