"""A peer is paused with a swap under way, and 256 other endpoints fill its backlogs with their dials.
Its first card goes to a machine of the same name.

In the control there are no other endpoints.
"""

from time import sleep

from by_line import Remote
from rig import CONTROL, network, sh, verdict

PEER, NEWCOMER, ORIGIN, CROWD = range(4)
network(4)
for host in range(4):
    sh("ip neigh flush all nud permanent", host)
peer, origin = Remote(PEER), Remote(ORIGIN)
origin.begin(peer)
crowd = [] if CONTROL else [Remote(CROWD, port=0) for _ in range(2)]
for other in crowd:
    other.begin(peer, endpoints=128)

peer.pause()
for other in crowd:
    other.send("[add()] + [reset() for _ in range(8)]")
swap = origin("mark()")
sleep(4)
sh("ip addr flush dev l0", PEER)
sh("ip link set l0 down", PEER)
sh("ip addr flush dev l0", NEWCOMER)
sh("ip link set l0 address 02:00:00:00:00:00", NEWCOMER)
sh("ip addr add 10.0.0.1/24 dev l0", NEWCOMER)
for host in (ORIGIN, CROWD):
    sh("ip neigh flush dev l0", host)
newcomer = Remote(NEWCOMER)
was_reset = any(origin("reset()") == ["ok"] for _ in range(3))

peer.resume()
sleep(0.7)
landed = peer("is_marked()")
verdict(was_reset, f"swap: {swap}; a reset gave ok: {was_reset}; then landed: {landed}")
