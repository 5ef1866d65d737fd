# A reset succeeds at the new owner of a peer's first address, and the failed put then lands at the old one

**Status:** fixed in part: a new endpoint no longer sends work to the old owner. One that had met it can still be told `ok` too soon.

**Found by** independent testing of [borrowed lanes](k27-endpoint-given-a-dead-lane.md).

**How it showed.** A peer's first address moved to another machine with a node on that port. The peer was paused in the middle of a put, which gave
`peer_failed`. The reset gave `ok`. When the peer went on, 2 MB more landed.

**Cause.** Another process at the first lane is taken for proof that the old one is dead. It is so unless the address has moved.

**Fix.** Lanes are no longer borrowed. For the rest, the newcomer [is refused](busy-endpoint-deserts-living-peer.md) while the old connections are up, but
`peer_failed` ends that.

**Tried for the rest.** The refusal went on until one of the old lanes was refused, or answered by another node. The reset then gave `peer_failed`, as it should. But a peer that
restarted on its first port, with new addresses on its other cards, could never be reached again by a reset: 3 of 3 failed. Its old lanes are as silent as those of
a machine that is cut off. Still to try: refuse only if a write is in doubt, or only while TCP connects at an old lane, which a paused process allows.
An endpoint that is connected by name is safe, unless the newcomer has taken the name.

**Test.** `TakenFirstLaneTimed.KnownIssueAResetSucceedsAtTheNewcomerThoughThePeerStillHoldsAPut` in tests/ports/identity_test.cpp is expected to fail.
