"""600 new endpoints begin trains within a second, into a node whose links have 10 Mbit/s each.

The control has links of 1 Gbit/s.
"""

from time import sleep

from rig import CONTROL, LANES, Node, judge, network, shape

network(5)
for lane in LANES:
    shape(0, lane, 1000 if CONTROL else 10)
target, senders = Node("target", 0), [Node(f"s{host}", host) for host in (1, 2, 3, 4)]
trains = []
for sender in senders:
    trains.append(sender.flow("train", "block", target, 150, size=1 << 18))
    sleep(0.25)
sleep(5)
failures = sum(len(flow.failures()) for flow in trains)
judge(failures, f"600 new endpoints failed {failures} times, with no fault")
