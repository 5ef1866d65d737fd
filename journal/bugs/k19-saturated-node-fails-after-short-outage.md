# A saturated node failed a third of its endpoints in an outage of 1.5 s

**Status:** fixed, and [fixed again](../dialling-on-a-saturated-node.md) when a storm of resets brought it back.

**Found by** independent testing of the core under overload.

**How it showed.** One I/O thread kept 2,000 endpoints busy. The first `peer_failed` came 1.3 s into an outage.

**Cause.** The two seconds ran from when work was taken in or an answer was read. The endpoint might then wait a second for its turn to write, or to dial, with nothing asked of the peer.
During the outage every endpoint also dialled four rivals each 150 ms, which took the thread that the handshakes needed afterwards.

**Fix.** All but 100 ms of the wait to ask the first question is [not counted](../../docs/internals/protocol.md#the-two-seconds), and nor is the time for which an answer, or once an opening, waited for the thread.
A port that answers no dial gets 500 rivals a second from the whole node (`SilentPorts`), and all of them again once it has spoken.

**Cost.** On such a node `peer_failed` would be later by that wait, which took [a fix of its own](k22-saturated-node-reports-failure-late.md). Endpoints to thousands of *different* dead peers are not paced.

**Test.** `OwnDelay.InAskingIsNotHeldAgainstThePeer` and `NorIsItAfterProgress` in tests/protocol/peer_clock_test.cpp, which fail without the fix. `OwnDelayInDialling.*` there, and
`Rivals.*` in tests/protocol/silent_ports_test.cpp, use calls that came with it.
