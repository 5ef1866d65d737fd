"""1,000 endpoints send blocks to a node with 1,024 descriptors, over lanes of 300 Mbit/s in all.

There is no fault. The control has 16,384 descriptors.
"""

from time import sleep

from rig import CONTROL, LANES, Node, judge, network, shape

network(2)
for lane in LANES:
    shape(0, lane, 75)
target, origin = Node("target", 0, descriptors=16384 if CONTROL else 1024), Node("origin", 1)
trains = []
for group in range(20):
    trains.append(origin.flow(f"train{group}", "block", target, 50, size=512 << 10))
    sleep(0.2)
sleep(12)
failed = sum(len(flow.failures()) for flow in trains)
judge(failed, f"1,000 endpoints failed {failed} times, with no fault")
