# Senders dialled a receiver that was short of CPU until it failed them all

**Status:** fixed.

**Found by** an independent model that tested stress.

**How it showed.** With a sixteenth of a core and 511 senders, nearly every block and reset gave `peer_failed`.

**Cause.** Each late answer brought a probe and a rival on every lane, and the receiver took the dials first.

**Fix.** The receiver tells how far it lags, and senders wait that long. A dial waits behind older work. See [one dial schedule](../one-dial-schedule.md) for what did not help.
That left the failures below. Now [a thread of its own](../the-new-search.md) answers for the receiver, which takes no dial and little CPU time, and none failed in the scene.

**Test.** `ATargetThatLags.*` in tests/protocol, and `ANodeThatLags.*` in tests/node.
The scene is tests/scenes/starved-receiver-keeps-its-senders. On dc566761 none failed in two runs, and 198 did in one that shared its six cores with eight other scenes.

**What was left.** With release 0.4 on a busy machine, 7, 20, 76 and 108 blocks and resets failed in four runs, each of which completed some 8,000 in six of its starved seconds. Beside the last two, d1fd20d7 had 2 and 12. So it has probably got worse, and that was not traced.

Under TSan, 16,384 endpoints that all begin at once fail a live peer in 2 runs of 30. That may be this bug, and was not traced. `BothWithTheUsualDescriptorsRateTimed` gives TSan 512 at a time until it is fixed.
