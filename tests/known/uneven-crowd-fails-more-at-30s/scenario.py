"""One machine sends 250 trains, and eight more send 4 each, into links of 10 Mbit/s.

In the control there are about half as many, and the links have 50 Mbit/s.
"""

from time import sleep

from rig import CONTROL, LANES, Node, network, shape, verdict

MBIT, MANY, FEW = (50, 120, 3) if CONTROL else (10, 250, 4)

network(10)
for lane in LANES:
    shape(0, lane, MBIT)
target = Node("target", 0)
senders = [Node(f"s{host}", host) for host in range(1, 10)]
flows = [
    sender.flow("train", "block", target, FEW if n else MANY, depth=2, size=1 << 20)
    for n, sender in enumerate(senders)
]
sleep(45)
late = sum(step.done - since > 25 for flow in flows for step, since in flow.failures())
verdict(late, f"with no fault, {late} steps failed after waiting over 25 s")
