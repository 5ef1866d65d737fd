"""An origin with 1,024 descriptors has 511 busy endpoints. All links go dark, and one is back in 1.35 s.

The control has 16,384 descriptors.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, LANES, Node, cut, give_up, network, verdict

network(2)
target, origin = Node("target", 0), Node("origin", 1, descriptors=16384 if CONTROL else 1024)
adds = origin.flow("add", "add", target, 511, rest_ms=20)
sleep(2)
if adds.failures():
    give_up("an endpoint failed before any outage")
longest = 0
for first in 1, 2, 0, 1:
    began, mend_first, mend_rest = now(), cut(0, [first]), cut(0, set(LANES) - {first})
    sleep(max(0, began + 1.35 - now()))
    mend_first()
    longest = max(longest, now() - began)
    if longest > 1.6:
        give_up(f"an outage took {longest:.2f} s")
    sleep(max(0, began + 2.6 - now()))
    mend_rest()
    sleep(2)
failed = len(adds.failures())
verdict(failed, f"511 endpoints failed {failed} times in four outages of {longest:.2f} s at most")
