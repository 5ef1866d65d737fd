"""One I/O thread keeps 1,500 endpoints busy with small puts, and the fabric falls silent, thrice.

So many endpoints stand in for a slower machine. The control has no silence.
"""

from time import monotonic as now
from time import sleep

from rig import CONTROL, FABRIC, Node, cut, give_up, network, verdict

network(2)
target, origin = Node("target", 0), Node("origin", 1, io_threads=1)
flow = origin.flow("crowd", "batch", target, 1500, depth=2, size=1024)
sleep(5)
calm = now()
sleep(3)
began = now()
for _ in range(3):
    mend = (lambda: None) if CONTROL else cut(0, FABRIC)
    sleep(2)
    mend()
    sleep(2)
waits = [(step.done, step.done - since) for step, since in flow.waits()]
usual = max(wait for done, wait in waits if calm < done < began)
longest = max(wait for done, wait in waits if done > began)
if usual > 0.7:
    give_up(f"work stood still for {usual:.2f} s with no fault")
verdict(longest > 1, f"work stood still for {longest:.2f} s, and for {usual:.2f} s before the fault")
