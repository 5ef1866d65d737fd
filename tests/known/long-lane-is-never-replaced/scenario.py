"""Over a round trip of 450 ms, an endpoint's connections stick, as when a firewall loses its state.

New ones would work at once. The control has a round trip of 200 ms.
"""

import re
from time import sleep

from rig import CONTROL, Node, cut, give_up, network, sh, verdict

network(2, round_trip=0.2 if CONTROL else 0.45)
target, origin = Node("target", 0), Node("origin", 1)
adds = origin.flow("add", "add", target, 5, rest_ms=10)
sleep(4)
if adds.failures():
    give_up("an endpoint failed before the fault")
ports = set(re.findall(r"10\.\d\.0\.2:(\d+)", sh("ss -tnH state established", 1)))
cut(1, match=f"tcp sport {{ {','.join(ports)} }}")
sleep(5)
failed = len({step.endpoint for step, _ in adds.failures()})
verdict(failed, f"{failed} of 5 endpoints failed, while every lane took new connections")
