"""A peer restarts with its second card alone, and its third then comes up with a new address.

In the control that card gets the address that it had.
"""

from time import sleep

from by_hand import ByHand
from rig import CONTROL, network, sh, verdict

network(2)
for host in (0, 1):
    sh("ip neigh flush all nud permanent", host)
peer = ByHand(0)
origin = ByHand(1, peer)
origin.work(1, 0.3)
peer.kill()
for lane in (0, 2, 3):
    sh(f"ip addr flush dev l{lane}", 0)
peer = ByHand(0)
for line in (f"key {peer.key}", "add", "reset"):
    origin.ask(line)
origin.work(1, 0)
sh(f"ip addr add 10.2.0.{1 if CONTROL else 9}/24 dev l2", 0)
sleep(1)
outcomes = [origin.ask(line) for line in ("add", "reset", "add")]
verdict(set(outcomes) != {"ok"}, f"with one more card, an add, a reset and an add gave {outcomes}")
