"""Six nodes each make a contact a second, behind a queue that loses nothing. One lane is dead.

In the control none is.
"""

from light_nodes import LightNodes, drop, judge, keep_a_queue
from rig import CONTROL

origins = LightNodes(6)
origins.repeat(origins.add, seconds=2.5, rest=0.9)
keep_a_queue()
origins.repeat(origins.add, seconds=2, rest=0.9)
if not CONTROL:
    drop([0])
judge(origins.repeat(origins.add, seconds=15, rest=0.9), longest=3)
