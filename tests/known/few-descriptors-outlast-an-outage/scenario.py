"""A node with 1,024 descriptors has 511 busy peers each way, through outages of 1.4 s.

The control has 16,384 descriptors.
"""

import os
from time import sleep

from rig import CONTROL, Node, give_up, network, outage, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
network(2)
hub, fleet = Node("hub", 0, descriptors=16384 if CONTROL else 1024), Node("fleet", 1)
flows = [
    origin.flow("add", "add", target, 511, rest_ms=10)
    for origin, target in [(hub, fleet), (fleet, hub)]
]
sleep(3)
if any(flow.failures() for flow in flows):
    verdict(True, "endpoints failed before any outage")
longest = 0
for _ in range(10):
    longest = max(longest, outage(0, 1.4)[1])
    if longest > 1.6:
        give_up(f"an outage took {longest:.2f} s")
    sleep(2)
failed = sum(len(flow.failures()) for flow in flows)
verdict(failed, f"1,022 endpoints failed {failed} times in ten outages of {longest:.2f} s at most")
