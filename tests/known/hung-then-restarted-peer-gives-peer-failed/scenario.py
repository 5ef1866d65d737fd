"""A peer hangs for 0.4 s with a swap waiting, and is restarted. One of its cards does not come back.

In the control that card goes before the hang.
"""

from time import sleep

from by_line import Remote
from rig import CONTROL, cut, network, sh, verdict

PEER, ORIGIN = range(2)
network(2)
peer, origin = Remote(PEER), Remote(ORIGIN)
origin.begin(peer)
if CONTROL:
    cut(PEER, [2])
peer.pause()
origin.send("mark()")
sleep(0.4)
if not CONTROL:
    cut(PEER, [2])
sh("ip addr flush dev l2", PEER)
peer.kill()
peer = Remote(PEER)
swap = origin.receive()
verdict(swap != ["PeerRestarted"], f"the swap gave {swap}, and a reset {origin('reset()')}")
