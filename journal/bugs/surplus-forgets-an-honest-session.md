# A member that left too much behind had the sessions of honest nodes forgotten first

**Status:** fixed in part: a member that makes up keys by the hundred thousand can still do it to an idle node that shares its address, or to
any if it has as many addresses. [Nothing tells it from a crowd](k12-endpoints-without-bound.md).

**Found by** reading the code.

**How it showed.** With departed endpoints at their bound, an honest session that had lost its connections 20 s before was the first
to go. An origin that has not heard of that loss trusts its session for 30 s, so its next work would get `peer_restarted` from a living peer.

**Cause.** The sweeper took the oldest, whoever had caused the shortage.

**Fix.** It takes from the source address that has left the most, and there from the node that has, by its public key. Only among one node's sessions does age count.
A node may also get there honestly, by some 5,000 short-lived endpoints a second. It has hung those up itself, so sessions with a connection that ended in any other way go last.

**What is left.** Reasoned, and not run: to forget the newest of those that may be trusted would spare a node that left before the flood, but not one that leaves during it. Keys cost nothing, so each made-up session can be given the same size, age and ending as an honest one.
A node with finite memory must then either forget one that may be honest, or refuse an endpoint that may be.

**Test.** `Sessions.AMemberThatLeavesTooMuchBehindCostsNoOtherNodeItsOwn` and `ANodeThatOpensAndClosesEndpointsLosesNoneThatItMayStillTrust` in tests/node/roster_test.cpp, which fail without the fix.
`Sessions.KnownIssueAMemberWithManyKeysOrAddressesHasAnIdleNodesForgotten` there shows what is left, with room for a hundred sessions, and is expected to fail.
