"""A peer hangs for 0.4 s with a swap waiting, and is restarted. Only one of its cards comes back.

In the control the others go before the hang.
"""

from time import sleep

from by_line import Remote
from rig import CONTROL, cut, network, sh, verdict

PEER, ORIGIN = range(2)
LOST = [1, 2, 3]
network(2)
peer, origin = Remote(PEER), Remote(ORIGIN)
origin.begin(peer)
if CONTROL:
    cut(PEER, LOST)
peer.pause()
origin.send("mark()")
sleep(0.4)
if not CONTROL:
    cut(PEER, LOST)
for lane in LOST:
    sh(f"ip addr flush dev l{lane}", PEER)
peer.kill()
peer = Remote(PEER)
swap = origin.receive()
verdict(swap != ["PeerRestarted"], f"the swap gave {swap}, and a reset {origin('reset()')}")
