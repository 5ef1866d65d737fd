# Receivers of weights followed each other in a ring, and stood still for seconds

**Status:** fixed in part: not in fleets of more than about fifty.

**Found by** a search for [another standstill](../weights-by-content.md#the-historys-one-failure).

**How it showed.** On busy cores, one of 201 fetches by seven processes took 6 s, where the others took under one. On the virtual clock, with random pauses and a seed that is killed, some fleets took 27 s.

**Cause.** A member that is late loses its place, and is referred down the line. Members with equal prefixes serve whoever is referred to them, so it can end up behind its own heir. Each hears a living source, and looked around only after 5 s. It then asked those above it first, and the ring could form again, until half the timeout had passed.

**Fix.** Each serve says how many are above its sender. In a ring that grows by one with each heartbeat. A member that stands still, and hears of more than it knows, leaves its source and forgets those above it. The number goes only to one that has been told the sender's whole roster, or a long line that is still forming would look like a ring.

| 4,000 fleets of eight, after their seed's death | Before | Now |
|---|---|---|
| Pauses of up to 120 ms: 6 s or more, of 3,000 | 33 | 0 |
| Pauses of up to 500 ms, most of the time: 6 s or more, of 1,000 | 148 | 22 |
| The slowest | 27 s | 12 s |

Fleets of 64, 256 and 512 take as long as before, with no fault or a paused seed. With lost messages and pauses they took 2.38, 2.20 and 3.12 times as long as one receiver, and now 1.82, 2.36 and 3.18, in one run each.

**Not chosen.** To look for oneself among the four above misses longer rings. To look around sooner [breaks a long line as it fills](../weights-in-a-line.md).

**What is left.** A ring shows after 0.1 s for each member of the fleet, so a large fleet still waits the 5 s.

**Test.** `SmallFleets.SoonBreakTheRingsThatLateMembersForm` and the test after it in tests/weights/fleet_test.cpp.
