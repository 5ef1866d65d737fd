# Dialling on a saturated node

**Problem.** One I/O thread kept 2,000 endpoints to one peer busy. After an outage of 1.5 s, 3 to 54 of them got `peer_failed`, where the build before shared peers had none. A dead peer was reported up to 4.2 s late.

**Cause.** Every dial, tick and read was traced. After the outage each endpoint dialled four lanes, and a round of the thread grew to 2.8 s. An endpoint's timer then found its dials silent, since the target's
opening waited unread. It hung them up and made four more, and failed with the answer in its sockets. That went on for seconds after the outage.

The new dialer was the wrong suspect. The same commit bounded what all endpoints may queue, and the reproducer answers `try_again` with a reset. So it now resets some 1,400 times a second, and each reset dialled
three lanes. The flaw was old, and that load exposed it.

**Steps**, on four quiet cores, with three outages a run. Each includes those above it.

| | Failed in 1.5 s outages | Last report of a death, s | Longest round with no fault, s |
|---|---|---|---|
| Before | 28 | 4.2 | 3.3 |
| One dial at a time if the endpoint's own timer is late and the peer answers others. Handshakes that wait 100 ms are promoted. The verdict takes in waiting work, and also ends endpoints whose own time is up | 0 | 2.4 | 1.5 |
| The lag is shared by the peer's endpoints, since a prompt timer says nothing of the line that its dials wait in | 0 | 3.6 | 1.2 |
| It also counts when work is issued, and when a dial leaves | 0 | 2.3 | 0.7 |
| In a silence they take turns to dial. Dials that were made only to be held back had filled the thread | 0 | 2.1 | 0.6 |

**Different peers.** With a trial build in which no two endpoints shared a peer, 1,108 still failed. So an endpoint now asks the kernel whether a handshake's bytes wait unread, before it replaces a dial or fails. And a timer that
has missed its last scouts tries each lane once more. That left 21: their rounds outlasted the target's 3 s for a hello, and the next outage began. It costs time, since such a node reported deaths
after 4.3 s in place of 3.4. A late error was preferred to a false one.

**Not built.** A node-wide limit on handshakes under way. Dials to dead peers would hold its places, and the simulator would not see it.

**Cost.** While the thread lags, an endpoint regains its other lanes only once in 32 rounds. One that cannot get through where its siblings do fails after 30 s, not 2.

**A shared core.** `SaturationTimed.NoneFailsInAnOutage...` [once failed](tests-that-failed-by-chance.md#running-them-crowded) when its thread also lacked a core. We could not make it do so again, with two to ten copies on a core or beside other suites:
not in 110 runs of 9b161a36, nor in 167 since [a handshake's overtime changed](when-a-split-heals.md). So its cause is unknown.

**Tests.** `OnASaturatedThread.*`, `ALagWatch.*` and `SaturationTimed.*`. The simulator has no model of endpoints that share a peer, so it does not reach these rules.
The `KnownIssue` case has 600 tasks of 1 ms stand for other peers' endpoints. A death is then reported after 3.9 s, and with 1,300 after 8.1.
