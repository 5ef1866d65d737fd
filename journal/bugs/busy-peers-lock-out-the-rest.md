# With 1,024 descriptors a node served about 340 busy peers, and failed the rest

**Status:** fixed in part: with 511 busy peers each way, an outage that ends in the last 50 ms can still fail a few.

**Found by** independent testing of faults under load.

**How it showed.** 400 endpoints did an add every 10 ms. About 340 were served, and the others gave `peer_failed` for as
long as those stayed busy. An origin with 350 busy endpoints did the same to itself.

**Cause.** Each endpoint held three connections though its adds kept to one, and the only way to make room was to close
an endpoint that was idle on all of them.

**Fix.** The node has one budget ([scale.md](../../docs/internals/descriptors.md#too-few-descriptors)). When closing the idle is not
enough, every endpoint from or to it keeps to one lane; the origin hangs up the others, since a target that did would
only be dialled again. Beyond one descriptor a peer, connections take turns. Dials wait in line: when they were refused
and tried again, some lost that lottery for two seconds. Accepting goes further than dialling: the other way round, two
full nodes spent their last descriptors on dials that neither could accept.

Outages of 1.4 s still failed some, for three reasons. Lanes were [tried too seldom](rationed-lanes-miss-a-short-outage.md). A dial that waited in the
peer's backlog was hung up after 150 ms, and went to the back; it now stays while the backlog moves. And the node's own dials waited 250 ms for
a descriptor; turns now last 30 ms while one waits for a port that has come back. Of 1,022 endpoints, none now fails after 1.4 s. With under 50 ms
left a few may, since a thousand handshakes have to share 830 descriptors and the 250 ms for which they are waited for.

**Cost.** While a node is short, an endpoint has one lane's bandwidth, and takes 200 ms to leave a silent lane.
Connections in use may now be closed, which loses nothing.
Wire version 5 has a flag in acks and one in bundles, which version 4
ignores.

**Test.** `HasBusyPeersKeepToOneLaneUntilThereIsRoomAgain`, `ServesMoreBusyPeersThanItHasDescriptors` and their twins
for the origin, in tests/tools/descriptor_budget_test.cpp, which fail without the fix. `FewDescriptors.*` in
tests/protocol/few_descriptors_test.cpp has the policy.
`OneOfACrowd.KeepsItsPlaceInABacklogThatMoves` is in tests/protocol/recovery_test.cpp.
What is left is shown by tests/known/few-descriptors-outlast-an-outage, which is expected to fail.

**In 0.4.** It still shows on busy cores: in 3 runs of 8, with 4 to 6 failures among 1,022 endpoints in six outages. [The old scenes](../requiring-the-old-scenes.md) has the method.
