# By a living node's name in etcd, `stile show` and `lookup` gave another node's handle

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** A named node lost its first address and went on running. Another machine's node got that address. One
`stile show` of the name in five printed the other's handle and exited 0, and `lookup(endpoint.peer(), ...)` did the like.

**Cause.** Only the endpoint carried the name. Its `peer()` is a bare address, which named both nodes, and the first to answer won.

**Fix.** While a node has an open endpoint that was connected by name, its questions to that endpoint's address want the name too.
If several have the same address, it is the newest one's. So the calls that the documents give are right as they stand.

**Cost.** A question to that very address fails if the named node has gone, even if it was meant for a newcomer, until the endpoint is
closed or a newer one is made. Each question looks through the node's endpoints.

**Test.** `PortsThatChangeHands.AQuestionToTheAddressOfANamedEndpointIsPutOnlyToANodeOfThatName` in tests/registry, which
fails without the fix.
