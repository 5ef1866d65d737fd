"""A living peer's first address goes, with its hardware address, to a host of the same name.

In the control the hardware address stays behind.
"""

from time import sleep

from by_hand import ByHand
from rig import CONTROL, network, sh, verdict

PEER, NEIGHBOUR, ORIGIN = range(3)

network(3)
for host in range(3):
    sh("ip neigh flush all nud permanent", host)
peer = ByHand(PEER)
origin = ByHand(ORIGIN, peer)
origin.work(20, 0.02)
sh("ip addr del 10.0.0.1/24 dev l0", PEER)
sh("ip link set l0 down", PEER)
sh("ip addr flush dev l0", NEIGHBOUR)
if not CONTROL:
    sh("ip link set l0 address 02:00:00:00:00:00", NEIGHBOUR)
sh("ip addr add 10.0.0.1/24 dev l0", NEIGHBOUR)
sh("ip neigh flush all", ORIGIN)
neighbour = ByHand(NEIGHBOUR)
for count in range(100):
    if (outcome := origin.ask("add")) != "ok":
        verdict(True, f"add {count + 1} gave {outcome}, though the peer lives on three lanes")
    sleep(0.05)
verdict(False, "100 adds succeeded")
