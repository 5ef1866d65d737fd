# A new endpoint given one dead port fails, though its node is using the peer's other lanes

**Status:** fixed in part: for work whose handle or address names its process, and for a bare key that the process has accepted. It is open for pings, questions and first contacts.

**Found by** independent testing of discovery.

**How it showed.** Its first add gave `peer_failed`, while an older endpoint that had been given the same port
went on working.

**Cause.** What a handshake tells is kept in that endpoint alone.

**What was tried.** The node kept the address that it was last told at each port, and started a new endpoint or
question with all those lanes. That [gave the wrong node as a success](moved-address-leads-to-its-old-machine.md)
once the address had moved to another machine, which is worse. A port that is silent may be a dead lane of the
old peer, or have a new owner who has yet to answer, and the old peer may not know which. An application that
means the old peer can say so: `resolve` once and keep the whole address, or connect by name.

Asking the old peer whether it has the address now does not help, since one that is cut off believes that it has. Only a region's key tells, being good at
one node alone. So the second fix lent another endpoint's lanes after 1.25 s of silence, if the first operation had a key, and a reset took them back unless
that had succeeded. The add then took 1.3 s. But a key that every node has gave the old machine's clock as a success, and
[a reset went to the new owner](reset-forgets-the-node-that-has-the-work.md) while the old one still held the work. Keeping the lanes across a reset would instead let a ping succeed at the wrong node.

The third attempt put the second back, now that a write in doubt keeps a newcomer from completing a reset, and for keys of one node alone. An add with the peer's handle then succeeded. But where the address
had moved, and its new owner was paused for 1.4 s, an add with that owner's handle went to the old machine and gave `bad_key` for a good key, in both of two runs. That is a wrong answer, so it was not kept.
To ask the old peer about the key first, by the other endpoint, might avoid that. It has not been built: it would help neither a ping, a reset, a question nor a first contact.

So no whole fix is in sight that is right in both cases: with the port silent, the origin sees the same whether it is still the old peer's or has a new owner that is slow to answer.

**Fix.** Handles now carry their owner's incarnation, which is the fact that those attempts lacked. After 10 ms of silence the endpoint takes the lanes that
this process has told another endpoint of the node ([one object for a peer](../one-object-for-a-peer.md)). The first reproducer builds its `stile_remote` from a bare key.
So a peer also remembers the last four bare keys with which an operation has succeeded there, and a new endpoint's work with one of those is given that owner.
Unlike the third attempt this guesses nothing: a new owner's key is not among them.

**Tests.** `GivenOneLane.ThatIsOutItsWorkGoesByTheLanesThatItsNodeKnowsForTheHandlesOwner` and `.ThatIsOutSoDoesWorkWithABareKeyThatThePeerHasAccepted`. `Learning.KnownIssueALaneThatIsOutDoesNotLeadToTheOthersOfAPeerThatTheNodeHasMet` in tests/node is
expected to fail. It replaces the test of the fix.
