"""511 light endpoints begin at once, from a node with 1,024 descriptors, to a peer 100 ms away.
One fabric lane is sound. The other two, and the fallback, connect and then pass nothing.

The control has 16,384 descriptors.
"""

from time import sleep

from rig import CONTROL, RESET, Node, cut, judge, network

network(2, 0.1)
origin, target = Node("origin", 0, descriptors=16384 if CONTROL else 1024), Node("target", 1)
cut(1, [0, 2, 3], "meta length > 100")
flow = origin.flow("add", "add", target, 511, rest_ms=300)
sleep(7)
failed = sum(step.kind != RESET for step, _ in flow.failures())
judge(failed, f"{failed} failures beside a sound lane")
