"""180 trains go into one node whose links have 10 Mbit/s each, and it is cut off for 1.5 s, thrice.

The control has no outage.
"""

from time import monotonic, sleep

from rig import CONTROL, LANES, Node, judge, network, outage, shape

network(3)
for lane in LANES:
    shape(0, lane, 10)
target, senders = Node("target", 0), [Node(f"s{host}", host) for host in (1, 2)]
trains = [sender.flow("train", "block", target, 90, depth=2, size=1 << 20) for sender in senders]
sleep(6)
began = monotonic()
for _ in range(3):
    if CONTROL:
        sleep(1.5)
    else:
        outage(0, 1.5)
    sleep(4)
failures = sum(step.done > began for flow in trains for step, _ in flow.failures())
judge(failures, f"{failures} endpoints failed")
