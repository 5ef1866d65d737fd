# While etcd was down, an endpoint that was connected by name could not reach its restarted peer

**Status:** fixed.

**Found by** independent testing of the fixes to names in etcd.

**How it showed.** The peer was back on its port, serving, and trying to claim its name. Every reset gave
`peer_failed`.

**Cause.** Since [a handshake asks for the name](name-leads-to-another-node.md), a node answered to one only
after two requests to etcd had succeeded.

**Fix.** A node also answers to the name of its last claim, if that failed with `system`. This ends when etcd
[is back](failed-claim-answers-to-name-for-good.md), or it claims another name, so one that is refused, or moves on to a second name,
is not taken for the first.

**Cost.** While etcd is away nobody can refuse a claim. So a node that has a dead node's ports and has asked for
its name answers to it, even if the name has gone elsewhere. A node that wants several names answers only to the
last until etcd is back.

**Test.** `PortsThatChangeHands.WhileEtcdIsDownAResetReachesANodeWhoseLastClaimWasOfThatName` in tests/registry,
which fails without the fix. `ANodeStopsAnsweringToANameOnceItsClaimIsRefused` guards its limit.
