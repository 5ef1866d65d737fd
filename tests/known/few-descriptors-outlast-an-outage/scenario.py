"""A node with 1,024 descriptors has 511 busy peers each way. All links go dark, and one is back in 1.93 s.

A failure counts if the lane was back 10 ms before that endpoint's deadline. The control has 16,384 descriptors.
"""

import os
from time import monotonic as now
from time import sleep

from rig import CONTROL, FABRIC, FALLBACK, RESET, Node, cut, give_up, network, verdict

DEADLINE, ENOUGH = 2, 0.01

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
network(2)
hub, fleet = Node("hub", 0, descriptors=16384 if CONTROL else 1024), Node("fleet", 1)
flows = [
    origin.flow("add", "add", target, 511, rest_ms=10)
    for origin, target in [(hub, fleet), (fleet, hub)]
]
sleep(3)
if any(flow.failures() for flow in flows):
    give_up("an endpoint failed before any outage")
missed = 0
for _ in range(6):
    began, mend_first, mend_rest = now(), cut(0, [FALLBACK]), cut(0, FABRIC)
    sleep(max(0, began + 1.93 - now()))
    mend_first()
    back = now()
    sleep(max(0, began + 3 - now()))
    mend_rest()
    sleep(2.5)
    missed += sum(
        step.done > began and step.kind != RESET and since + DEADLINE - back > ENOUGH
        for flow in flows
        for step, since in flow.failures()
    )
verdict(missed, f"1,022 endpoints failed {missed} times in six outages, though a lane was back in time")
