# A new endpoint given one dead port failed, though its node was using the peer's other lanes

**Status:** fixed for work with a handle. A question or a ping still fails, and so does a true first contact; neither can be cured.

**Found by** independent testing of discovery.

**How it showed.** Its first add gave `peer_failed`, while an older endpoint that had been given the same port
went on working.

**Cause.** What a handshake tells was kept in that endpoint alone.

**Fix.** A first one remembered every node's lanes, and [gave the wrong node as a success](moved-address-leads-to-its-old-machine.md).
A silent port may be the old peer's dead lane, or have a new owner behind a stale ARP entry. Every packet that the origin and the
old peer see is the same in both cases, even if the old peer is asked whether it has the address now. So no question can go by remembered lanes.

A key does tell, since it is good at one node alone. If an endpoint's first operation has one, and nobody has answered for 1.25 s,
`Outbound::borrow_lanes` tries the lanes of another open endpoint that was given that port. If the operation fails, all behind it do, and a reset forgets the lanes.

**Cost.** Such an operation takes 1.3 s. If the address has moved from a living node, and its new owner is silent for that long, the new
owner's handle gives `bad_key`, where it gave `peer_failed` or a late success. A reset mends that.

**Test.** `LearningTimed.WorkWithThePeersHandleTakesTheLanesThatAnotherEndpointHasLearnt` in tests/node/learning_test.cpp, which fails without the fix,
and `.WorkWithAnotherNodesHandleDoesNotLeaveItsEndpointWithThePeer`. `Learning.KnownIssueALaneThatIsOutDoesNotLeadToTheOthersOfAPeerThatTheNodeHasMet` and
tests/known/first-contact-by-a-dead-port are expected to fail.
