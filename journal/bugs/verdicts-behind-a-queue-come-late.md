# Two verdicts behind a queue came just over 250 ms late

**Status:** fixed. They were never released.

**Found by** the simulator.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `sim.fleet.PeersThatStopThereFailOnTime` | 2.26 to 2.33 s, in 12 of 200 seeds | Work that waited for a stopped peer's handshake looked again soon only if its own silence was two seconds old. That begins anew when held work is released | Its time on hold counts. One seed of 200 is left, at 2.31 s |
| `sim.ThePromisesHoldUnderFaultsOnACrowdedLink` | Seed 81 was 258 ms overdue | A verdict waited for seven unanswered questions, and each answer of the peer's successor began that count again | It does not wait for them if another process has answered |
