"""A peer's machine loses power, and comes back with an address on its fallback card alone.

In the control all its cards have their addresses.
"""

from by_hand import ByHand
from rig import CONTROL, FABRIC, cut, network, sh, verdict

network(2)
peer = ByHand(0)
origin = ByHand(1, peer)
origin.work(20, 0.05)
mend = cut(0)
peer.kill()
sh("ss -K", 0)
origin.ask("add")
if not CONTROL:
    for lane in FABRIC:
        sh(f"ip addr flush dev l{lane}", 0)
peer = ByHand(0)
mend()
resets = [origin.ask("reset") for _ in range(3)]
verdict(resets[-1] != "ok", f"the peer was back at {peer.address}, and resets gave {resets}")
