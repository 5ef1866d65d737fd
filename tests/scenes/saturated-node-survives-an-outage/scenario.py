"""A node with one I/O thread keeps 2,000 endpoints busy with small puts, through outages of 1.8 s.

The control has 20 endpoints.
"""

from time import sleep

from rig import CONTROL, PEER_FAILED, Node, judge, network, not_judged, outage

network(2)
target, origin = Node("target", 0), Node("origin", 1, io_threads=1)
flow = origin.flow("crowd", "batch", target, 20 if CONTROL else 2000, depth=2, size=8192)
sleep(4)
for _ in range(3):
    if outage(0, 1.8)[1] > 1.95:
        not_judged("an outage lasted too long")
    sleep(4)
failed = {step.endpoint for step in flow.steps() if step.status == PEER_FAILED}
judge(bool(failed), f"{len(failed)} endpoints got peer_failed, though no outage lasted 2 s")
