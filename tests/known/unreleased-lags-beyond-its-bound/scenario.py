"""A receiver keeps its latest 600 blocks unreleased. In the control it keeps none."""

from collections import deque

import stile
from rig import CONTROL, verdict

node = stile.Node()
inbox, outbox = stile.Inbox(node, 1024, 64), stile.Outbox(stile.Node(), node.address)
kept, lag = deque(), 0
for _ in range(4000):
    outbox.send(b"x").wait(30)
    kept.append(inbox.receive())
    if len(kept) > (0 if CONTROL else 600):
        kept.popleft().release()
    lag = max(lag, len(outbox._work.core.unreleased(0)) - len(kept))
verdict(lag > 320, f"unreleased() listed {lag} blocks that had been released, where 256 may lag")
