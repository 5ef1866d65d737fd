"""Six nodes each make a contact a second, behind a queue that loses nothing.

Only one lane passes datagrams. It is cut, and so is the fallback. In the control neither is.
"""

from light_nodes import LightNodes, drop, judge, keep_a_queue
from rig import CONTROL, FALLBACK, LANES

origins = LightNodes(6)
drop([1, 2, FALLBACK], "meta l4proto udp")
origins.repeat(origins.add, seconds=2, rest=0.9)
# An outage has each node ask, and so learn that the machine answers datagrams.
mend = drop(LANES, "meta l4proto tcp")
origins.add_in_turn(0)
mend()
keep_a_queue()
origins.repeat(origins.add, seconds=2, rest=0.9)
if not CONTROL:
    drop([0, FALLBACK])
judge(origins.repeat(origins.add, seconds=15, rest=0.9), longest=3)
