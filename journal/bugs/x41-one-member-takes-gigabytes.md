# One paused member made an agent keep over 2 GiB

**Status:** fixed in part: only descriptors bound the number of a member's endpoints, each of which takes memory.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A node opened 2,000 endpoints, started a get of 16 MiB on each, and stopped reading. The agent grew
from 2 MiB to 2.4 GiB.

**Cause.** Replies are copied into buffers that were bounded only for each connection.

**Fix.** A connection's output buffer is charged to its peer, its host and the node, by the rule that held operations
have, out of 768 MiB. Once a third of that is claimed, a connection is given one piece at a time, and its buffer is
freed when it is empty. Past the limit, a connection is closed if its socket will not take its answer. The same scene
now leaves 383 MiB.

To stop reading gets at the limit was rejected: probes wait behind them, so an honest peer would take the node for
dead. The cost is slower gets while the room is short, which takes about 250 busy connections of one peer or 500 in
all.

Still not bounded, but by descriptors, are the number of a member's connections and endpoints, and what each keeps
besides: input buffers, and fetched values that it has not confirmed.

**Test.** `UnreadAnswers` in tests/hostile.
