"""800 light endpoints, from a node with 1,024 descriptors. The fabric drops packets of over 1,000 bytes, and the fallback is sound.

The control has 16,384 descriptors.
"""

from time import sleep

from rig import CONTROL, FABRIC, Node, cut, judge, network

network(2)
origin, target = Node("origin", 0, descriptors=16384 if CONTROL else 1024), Node("target", 1)
cut(1, FABRIC, "meta length > 1000")
flow = origin.flow("block", "block", target, 800, size=8192, rest_ms=300)
sleep(10)
waits = sorted(step.done - since for step, since in flow.failures())
judge(waits, f"{len(waits)} failures beside a sound fallback, after {waits[:1] + waits[-1:]} s")
