# `lookup` returned another node's value

**Status:** fixed, by [pinning an endpoint to one process](../who-may-answer.md). Typed text still [names only sockets](../../docs/internals/identity.md#what-no-design-can-tell). What follows is from before that, and the entry on it lists the present tests.

**Found by** independent testing of discovery.

**How it showed.** Asked with a peer's whole address, another node answered: (1) through a relay on the second
lane that led astray, while the first was stalled; (2) on the dead peer's first port; (3) to `resolve`, on its
second port.

**Cause.** (1) Whoever was behind a relay was taken for the peer. (2) The first port is what an address names.
(3) `resolve` fell back on a node that had just said that it was not the one wanted.

**Fix.** (1) A question goes through a relay on a later lane only if the node has one of the lanes given, or
another lane leads to it too (`PeerLanes::vet`). Other work is not held to that, since the wrong node has none
of its keys. (3) `resolve` gives the error. (2) has no fix: a peer that restarts with `--host H:7000` also has
its first port and no other, must be taken for the peer, and sends the same bytes as a newcomer. Only
something that outlives the process can tell them apart, which is what a name in etcd now does. The same goes
for a relay on the first lane. [Host ids](paused-peer-is-taken-for-dead.md) do not help: a `lookup` has only the address, and no ids to compare with. Ids kept from an
earlier question would miss a newcomer on the same machine, and refuse for ever a peer that has been replaced at its address.

**Cost.** If every lane is behind a relay that the peer does not advertise, and only one works, which is not
the first, questions give `peer_failed`: that cannot be told from (1). A list of ports for `resolve` must name
one node.

**Test.** `Identity.ARelayThatLeadsToAnotherNodeAnswersNoQuestionWhileTheFirstLaneIsOut` and
`Identity.ResolveDoesNotGiveANeighbourThatHasOneOfThePortsGiven` in tests/node fail without the fix. The
second replaces `ResolveTakesAnyAnswerIfNoNodeHasThePortsGiven`, which demanded the wrong answer.
`Identity.KnownIssueANewcomerOnADeadNodesFirstPortAnswersForItsBareAddress` shows (2), as an expected failure.
