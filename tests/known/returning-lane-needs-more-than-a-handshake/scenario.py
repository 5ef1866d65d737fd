"""20 endpoints, over a round trip of 250 ms. All links go dark, and one is back in 1.25 s.

That leaves more than the two round trips that promise 6 excuses. In the control it is back in 0.3 s.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, RESET, Node, cut, give_up, network, verdict

ROUND_TRIP, DEADLINE = 0.25, 2
ENOUGH = 2 * ROUND_TRIP + 0.05

network(2, round_trip=ROUND_TRIP)
target, origin = Node("target", 0), Node("origin", 1)
adds = origin.flow("add", "add", target, 20, rest_ms=50)
sleep(3)
if adds.failures():
    give_up("an endpoint failed before any outage")
missed = []
for _ in range(3):
    began, mend_first, mend_rest = now(), cut(0, [1]), cut(0, [0, 2, 3])
    sleep(max(0, began + (0.3 if CONTROL else 1.25) - now()))
    mend_first()
    back = now()
    sleep(max(0, began + 2.8 - now()))
    mend_rest()
    sleep(3)
    missed += [
        left
        for step, since in adds.failures()
        if step.done > began and step.kind != RESET and (left := since + DEADLINE - back) > ENOUGH
    ]
most = f", with up to {max(missed):.2f} s left" if missed else ""
verdict(missed, f"{len(missed)} failures though a lane was back with {ENOUGH:.2f} s to spare{most}")
