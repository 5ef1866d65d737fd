"""An endpoint adds to a peer that is 100 ms away. Then the path passes datagrams and no TCP.

In the control it passes nothing at all.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, Node, cut, give_up, network, verdict

# Two seconds, the most that a handshake may add, and 50 ms to spare.
LATEST = 2.3

network(2, round_trip=0.1)
target, origin = Node("target", 0), Node("origin", 1)
flow = origin.flow("add", "add", target, rest_ms=10)
sleep(2)
if flow.failures():
    give_up("it failed before the fault")
cut(0, match="" if CONTROL else "meta l4proto tcp")
began = now()
sleep(8)
if not (failures := flow.failures()):
    verdict(True, f"the add still waits after {now() - began:.1f} s")
step, since = failures[0]
wait = step.done - max(since, began)
verdict(wait > LATEST, f"the add failed after {wait:.2f} s")
