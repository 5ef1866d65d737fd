# A lane that trickled kept its share of a block for seconds, while its siblings were idle

**Status:** fixed.

**Found by** the gate: the congested history under ASan broke `no_train_stands_still_for_three_seconds`.

**How it showed.** Twelve new endpoints began trains from a node with two full lanes of 200 Mbit/s and one of 10. Each gave a third of its first block to the slow lane, where it had about 80 KiB/s.
Two waited 3.1 and 3.7 s for that block, with nothing in flight on their other lanes. The same start, repeated in a release build, took over 3 s in 4 tries of 24, and in about half on cores that were shared. Version 0.2.0 did so too.

**Cause.** [The rule for a late lane](../../docs/internals/protocol.md#lane-health) was thwarted in two ways.

- A report that the target is busy with a lane excused all the time since the last report. But a lane that trickles is often caught being read: by about one report in three, and more if the target waits for a core.
- A sibling counted as idle only once its work had settled, which it cannot do behind the slow lane's. So the slow lane was held only to an eighth of what the siblings had proved in slow start.

**Fix.** A busy target is no excuse for a lane that was behind and goes on trickling, since its socket has room. A sibling is idle once its work has arrived. In 30 tries of that start the longest wait was then 2.6 s, where an even share gives 1.8.
The second change alone made no difference that could be measured. Nor did holding the lane to its siblings' planned rates, which was not kept.
Longer runs still passed 3 s now and then, [for other reasons](new-trains-use-slow-lanes-badly.md).

**Cost.** A lane that trickles, and whose socket then fills at a fence, may have its work copied once for nothing.

**Test.** `TricklingLane.*` in tests/protocol/loss_detector_test.cpp. Each fails without its half of the fix. The history is unchanged.
