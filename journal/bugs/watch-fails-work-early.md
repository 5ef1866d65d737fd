# The watch could fail work after less than two seconds of silence

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** the simulator, and unit tests of the old search that were brought back.

**How it showed.** About one seed in 20,000 failed early, by 30 ms to 1.7 s, and more with `--holds`.

**Cause and fix.** There were five.

| Cause | Fix |
|---|---|
| A stop of our own process was added to the start that the watch had last seen, and a sign had come since | It is added to that sign |
| Held work has no timer, so a stop before the watch first looked at it went unnoticed | The watch is told when the work was held |
| An endpoint that would take any process forgot their signs when one welcomed it | It keeps them |
| Dials of dark lanes counted as showing that only datagrams pass | Only a lane that has answered shows that |
| While our own thread had yet to write or dial, datagrams alone ran the clock against a peer that may get none | That time is excused until the peer has answered one |

**Test.** `AStopOfOurOwnProcess.*`, `OwnDelay.*` and `OwnDelayInDialling.*` in tests/protocol/own_delay_test.cpp, `AFirstContactThatTakesAnyProcess.*`, and `sim.HeldWorkKeepsItsPeersTwoSeconds` for the dark lanes.
