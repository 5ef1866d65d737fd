"""A first contact begins in an outage of 1.2 s, and the kernel has yet to find the peer by ARP.

In the control the kernel knows its neighbours.
"""

from time import monotonic, sleep

from rig import CONTROL, LANES, Node, cut, network, not_judged, sh, verdict

network(2)
if not CONTROL:
    for lane in LANES:
        sh(f"ip neigh flush dev l{lane} nud permanent", 1)
target, origin = Node("target", 0), Node("origin", 1)
mend = cut(0)
began = monotonic()
add = origin.flow("add", "add", target, rest_ms=-1)
add.go()
sleep(1.2)
mend()
back = monotonic() - began
if back > 1.6:
    not_judged(f"the outage took {back:.2f} s")
step = add.first_outcome()
outcome = "failed" if step.status else "succeeded"
verdict(
    step.status,
    f"all lanes were back after {back:.2f} s; the add {outcome} after {step.done - began:.2f} s",
)
