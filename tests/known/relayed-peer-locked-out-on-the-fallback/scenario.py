"""A peer behind a relay on each network reboots with a swap in doubt, and only its fallback is up.

In the control it is dialled directly.
"""

from time import sleep

from by_line import Remote
from rig import CONTROL, FABRIC, LANES, cut, network, sh, verdict

PEER, ORIGIN = range(2)
network(2)
peer, origin = Remote(PEER), Remote(ORIGIN)
if not CONTROL:
    rules = "".join(f"ip daddr 10.{lane}.0.50 dnat to 10.{lane}.0.1; " for lane in LANES)
    chain = f"chain out {{ type nat hook output priority 0; {rules}}}"
    sh("nft -f -", ORIGIN, stdin=f"table ip relays {{ {chain}; }}\n")
    peer.address = peer.address.replace(".0.1:", ".0.50:")
origin.begin(peer)
mend = cut(PEER)
origin.send("mark()")
sleep(0.1)
peer.kill()
for lane in FABRIC:
    sh(f"ip addr flush dev l{lane}", PEER)
peer = Remote(PEER)
mend()
swap = origin.receive()
resets = [origin("reset()") for _ in range(2)]
verdict(resets[-1] != ["ok"], f"the swap gave {swap}, and resets {resets}")
