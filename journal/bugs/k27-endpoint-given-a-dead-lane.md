# A new endpoint given one dead port fails, though its node is using the peer's other lanes

**Status:** open. A fix was made and undone.

**Found by** independent testing of discovery.

**How it showed.** Its first add gave `peer_failed`, while an older endpoint that had been given the same port
went on working.

**Cause.** What a handshake tells is kept in that endpoint alone.

**What was tried.** The node kept the address that it was last told at each port, and started a new endpoint or
question with all those lanes. That [gave the wrong node as a success](moved-address-leads-to-its-old-machine.md)
once the address had moved to another machine, which is worse. A port that is silent may be a dead lane of the
old peer, or have a new owner who has yet to answer, and the old peer may not know which. An application that
means the old peer can say so: `resolve` once and keep the whole address, or connect by name.

**Test.** `Learning.KnownIssueALaneThatIsOutDoesNotLeadToTheOthersOfAPeerThatTheNodeHasMet` in tests/node is
expected to fail. It replaces the test of the fix.
