# A saturated node fails a few endpoints in an outage of 1.8 s

**Status:** open.

**Found by** the measurements for [late failures on such a node](k22-saturated-node-reports-failure-late.md).

**How it showed.** One I/O thread kept 2,000 endpoints busy, and all lanes went dark for 1.8 s. In the last release 65 to 265 of them got `peer_failed` in each outage. Now none to 30 did in two outages, and 103 in three others together. At 1.5 s none does.

**Cause.** Not confirmed. When the lanes come back, 2,000 endpoints' handshakes probably take the one thread longer than what is left of the two seconds and the overtime.

**What was tried.** Nothing for this alone. The endpoints of a peer already share when it was last heard (`PeerBoard`), which could also put off the deadline of one whose handshake waits for the thread.

**Test.** tests/known/saturated-node-misses-a-late-return, which is expected to fail.
