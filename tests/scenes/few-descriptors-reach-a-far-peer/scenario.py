"""511 light endpoints begin at once, from a node with 1,024 descriptors, to a peer 600 ms away.

The control has 8,192 descriptors.
"""

from time import sleep

from rig import CONTROL, Node, judge, network

network(2, 0.6)
origin, target = Node("origin", 0, descriptors=8192 if CONTROL else 1024), Node("target", 1)
flow = origin.flow("add", "add", target, 511, rest_ms=300)
sleep(10)
failed = {step.endpoint for step, _ in flow.failures()}
judge(bool(failed), f"{len(failed)} of 511 endpoints failed, with no fault")
