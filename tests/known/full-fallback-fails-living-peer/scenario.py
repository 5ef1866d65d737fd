"""400 endpoints send blocks to one node. Its fabric fails, and leaves a fallback of 100 Mbit/s.

In the control the fabric stays.
"""

from time import monotonic, sleep

from rig import BLOCK, CONTROL, FABRIC, FALLBACK, LANES, Node, cut, give_up, network, shape, verdict

network(5)
for lane in LANES:
    shape(0, lane, 100 if lane == FALLBACK else 200)
target, senders = Node("target", 0), [Node(f"s{host}", host) for host in range(1, 5)]
trains = [sender.flow("train", "block", target, 100, depth=2, size=512 << 10) for sender in senders]
sleep(3)
if not CONTROL:
    cut(0, FABRIC)
began = monotonic()
sleep(50)

steps = [step for flow in trains for step in flow.steps()]
moved = sum(step.done > began and step.kind == BLOCK and not step.status for step in steps)
if not moved:
    give_up("no block arrived")
waits = sorted(round(step.done - since) for flow in trains for step, since in flow.failures())
print(f"seconds from the last completion to each failure: {waits}")
verdict(waits, f"{len(waits)} endpoints failed, while {moved} blocks reached their peer")
