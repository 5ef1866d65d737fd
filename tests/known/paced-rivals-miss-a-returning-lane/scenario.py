"""400 endpoints, over a round trip of 90 ms. All links go dark, and one is back in 1.53 s.

Promise 6 excuses two round trips. A failure counts only if there was also time for the lane's next
dial, so that the control, which has 20 endpoints, holds.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, RESET, Node, cut, give_up, network, verdict

ROUND_TRIP, NEXT_DIAL, DEADLINE = 0.09, 0.17, 2
ENOUGH = NEXT_DIAL + 2 * ROUND_TRIP

network(2, round_trip=ROUND_TRIP)
target, origin = Node("target", 0), Node("origin", 1)
adds = origin.flow("add", "add", target, 20 if CONTROL else 400, rest_ms=50)
sleep(2.5)
if adds.failures():
    give_up("an endpoint failed before any outage")
missed = []
for _ in range(4):
    began, mend_first, mend_rest = now(), cut(0, [1]), cut(0, [0, 2, 3])
    sleep(max(0, began + 1.53 - now()))
    mend_first()
    back = now()
    sleep(max(0, began + 2.8 - now()))
    mend_rest()
    sleep(2.5)
    missed += [
        left
        for step, since in adds.failures()
        if step.done > began and step.kind != RESET and (left := since + DEADLINE - back) > ENOUGH
    ]
most = f", with up to {max(missed):.2f} s left" if missed else ""
verdict(missed, f"{len(missed)} failures though a lane was back with {ENOUGH:.2f} s to spare{most}")
