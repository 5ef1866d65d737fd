"""A first contact begins in an outage of 1.6 s. The kernel began to ask for the peer by ARP 0.6 s
before, so it asks again at 0.4, 1.4 and 2.4 s.

In the control the kernel knows its neighbours.
"""

import subprocess
from time import monotonic, sleep

from rig import CONTROL, LANES, Node, cut, give_up, inside, network, sh, verdict

network(2)
if not CONTROL:
    for lane in LANES:
        sh(f"ip neigh flush dev l{lane} nud permanent", 1)
target, origin = Node("target", 0), Node("origin", 1)
mend = cut(0)
add = origin.flow("add", "add", target, rest_ms=-1)
knocks = "; ".join(f"echo >/dev/udp/10.{lane}.0.1/9" for lane in LANES)
subprocess.run([*inside(1), "bash", "-c", knocks], check=True)
sleep(0.6)
began = monotonic()
add.go()
sleep(1.55)
mend()
back = monotonic() - began
if back > 1.8:
    give_up(f"the outage took {back:.2f} s")
step = add.first_outcome()
outcome = "failed" if step.status else "succeeded"
verdict(step.status, f"all lanes were back after {back:.2f} s; the add {outcome} after {step.done - began:.2f} s")
