"""A first contact begins in an outage, and the kernel has yet to find the peer by ARP.

Another program's datagram had it begin to ask 0.6 s earlier. The outage ends 1.5 s after ours began.
In the control the kernel knows its neighbours.
"""

from time import monotonic, sleep

from rig import CONTROL, LANES, Node, cut, give_up, network, sh, verdict

network(2)
if not CONTROL:
    for lane in LANES:
        sh(f"ip neigh flush dev l{lane} nud permanent", 1)
target, origin = Node("target", 0), Node("origin", 1)
mend = cut(0)
sh("bash", 1, "".join(f"echo >/dev/udp/10.{lane}.0.1/9\n" for lane in LANES))
sleep(0.6)
began = monotonic()
add = origin.flow("add", "add", target, rest_ms=-1)
add.go()
sleep(1.5)
mend()
back = monotonic() - began
if back > 1.8:
    give_up(f"the outage took {back:.2f} s")
step = add.first_outcome()
outcome = "failed" if step.status else "succeeded"
verdict(step.status, f"all lanes were back after {back:.2f} s; the add {outcome} after {step.done - began:.2f} s")
