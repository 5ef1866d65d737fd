# A saturated node fails a few endpoints in an outage of 1.8 s

**Status:** fixed in part: a few endpoints failed where each of thousands had a peer of its own, which has not been measured again.

**Found by** the measurements for [late failures on such a node](k22-saturated-node-reports-failure-late.md).

**How it showed.** One I/O thread kept 2,000 endpoints busy, and all lanes went dark for 1.8 s. In the last release 65 to 265 of them got `peer_failed` in each outage. Now none to 30 did in two outages, and 103 in three others together. At 1.5 s none does.

**Cause.** Not the handshakes: the dials had never left. An endpoint's timer ran 500 to 1,000 ms late, behind the others. Only then did it learn that the port had come back, and make a dial or wake one that was held back.
That waited for the thread in turn, and the deadline passed meanwhile.

**Fix.** If such a wait is over 100 ms, the deadline stays 250 ms away until a dial to that port has left (`Origin::excuse_delay_in_returning`). That happens once in a silence, since the dial may lead to nothing.
In five runs of three outages none failed, where 67 to 90 had in each of three.

**Cost.** On such a node, an endpoint that cannot get through where others do fails later, by its own wait and 250 ms.

**What the first step left.** Later steps of the handshake wait for the thread too, and only one of those waits is excused. With two runs on four cores, a few endpoints failed there, or had news that was too old by the time they ran.

**Test.** `LateReturn.*` in tests/protocol/peer_clock_test.cpp, of which the first was seen to fail without the fix. For the second, `OnASaturatedThread.*`. The scene with 2,000 endpoints then held in five runs of five, three of them on three shared cores.

**In 0.4.** tests/scenes/saturated-node-survives-an-outage requires the scene with one peer. With the 2,000 endpoints spread over 250 peers, none failed in two runs. [The old scenes](../requiring-the-old-scenes.md) has the method.
