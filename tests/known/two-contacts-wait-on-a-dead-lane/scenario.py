"""Each node makes two contacts at once, behind a queue that loses nothing. One lane is dead.

In the control none is.
"""

from light_nodes import LightNodes, drop, judge, keep_a_queue
from rig import CONTROL

origins = LightNodes(20)
origins.nodes *= 2
for _ in range(5):
    origins.add_in_turn(0.5)
keep_a_queue()
for _ in range(2):
    origins.add_in_turn(1.3)
if not CONTROL:
    drop([0])
judge(origins.add_in_turn(0.1), longest=3)
