"""One I/O thread keeps 500 endpoints busy. Then the path passes handshakes and nothing else.

In the control it passes nothing at all.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, RESET, Node, cut, give_up, network, verdict

# By their lengths: all of the origin's packets but bare ones, its opening and its response.
WORK = "tcp dport 7000-7003 ip length { 61-91, 93-450, 700-65535 }"
# Two seconds, the most that a handshake may add, and 50 ms to spare.
LATEST = 2.3

network(2)
target, origin = Node("target", 0), Node("origin", 1, io_threads=1)
flow = origin.flow("crowd", "batch", target, 500, size=65536, rest_ms=50)
sleep(2)
cut(0, match="" if CONTROL else WORK)
began = now()
sleep(5)
if waiting := {step.endpoint for step in flow.steps() if not step.done and step.t0 < began + 0.2}:
    verdict(True, f"{len(waiting)} endpoints still wait after 5 s")
waits = [
    step.done - max(since, began)
    for step, since in flow.failures()
    if step.kind != RESET and step.t0 < began + 0.2
]
if not waits:
    give_up("no endpoint failed")
verdict(max(waits) > LATEST, f"the last of {len(waits)} endpoints failed after {max(waits):.2f} s")
