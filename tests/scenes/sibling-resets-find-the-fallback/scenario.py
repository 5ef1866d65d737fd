"""Four nodes each reset eight new endpoints twice a second. Only the fallback works.

No datagram passes, as to a node of 0.4.0. In the control they do.
"""

from light_nodes import LightNodes, drop, judge
from rig import CONTROL, FABRIC, LANES

origins = LightNodes(4)
if not CONTROL:
    drop(LANES, "meta l4proto udp")
origins.repeat(origins.reset, seconds=2, rest=0.5, threads=8)
drop(FABRIC)
judge(origins.repeat(origins.reset, seconds=15, rest=0.5, threads=8), longest=3)
