"""96 trains of 2 MiB blocks go into one node whose links have 200 Mbit/s each, with no fault.

The control has 8 trains.
"""

from time import sleep

from rig import CONTROL, LANES, Node, network, shape, verdict

network(5)
for lane in LANES:
    shape(0, lane, 200)
target, senders = Node("target", 0), [Node(f"s{host}", host) for host in range(1, 5)]
each = 2 if CONTROL else 24
trains = [sender.flow("train", "block", target, each, depth=2, size=2 << 20) for sender in senders]
sleep(3)
gets = target.flow("get", "get", senders[0], size=3 << 20)
sleep(25)

if any(flow.failures() for flow in [*trains, gets]):
    verdict(True, "an endpoint failed, with no fault")
block = max(step.done - since for flow in trains for step, since in flow.waits())
get = max((step.done - since for step, since in gets.waits()), default=25)
verdict(
    max(block, get) > 3,
    f"a train waited {block:.1f} s for its next block, and the target {get:.1f} s for a get of 3 MiB",
)
