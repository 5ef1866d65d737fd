"""An outage fails a block of four outboxes. Long after it their node is overloaded, and they send.

In the control there is no outage.
"""

from time import monotonic as now
from time import sleep

import slow_host
import stile
from rig import CONTROL, not_judged, verdict

BLOCK, PATIENCE = bytes(5 << 20), 60

sender, peers = slow_host.start(mbit=12, queue_ms=120, region_bytes=len(BLOCK), inboxes=True)
endpoints, adds = [], []


def contact(rounds: int) -> None:
    """New endpoints, each with an add to make."""
    sleep(0.6)
    for address, region in peers * rounds:
        endpoints.append(sender.connect(address))
        adds.append(endpoints[-1].add(region.at(0), 1))


def held() -> int:
    return sum(endpoint.held == "by_own_node" for endpoint in sender.snapshot().endpoints)


outboxes = [stile.Outbox(sender, address) for address, _ in peers[:4]]
for outbox in outboxes:
    outbox.send(b"all is well").wait(10)
if not CONTROL:
    slow_host.cut()
    for delivery in [outbox.send(b"lost") for outbox in outboxes]:
        slow_host.outcome_of(delivery, PATIENCE)
    slow_host.heal()
sleep(10)  # From here on nothing is wrong with any lane or process.

# Pushes fill the links, and first contacts come until the node holds some.
pushes = [sender.push(address, [(BLOCK, region.at(0))]) for address, region in peers]
for _ in range(12):
    contact(4)
    sleep(0.1)
    if held():
        break
contact(16)
sleep(0.5)
waiting = held()
print(waiting, "endpoints wait for their turn")

began = now()
deliveries = [outbox.send(b"a block") for outbox in outboxes]
fresh = [stile.Outbox(sender, address).send(b"a block") for address, _ in peers[:4]]
outcomes = []
for delivery in deliveries:
    outcomes.append(slow_host.outcome_of(delivery, PATIENCE))
    print(f"a block: {outcomes[-1]} after {now() - began:.2f} s")
others = [slow_host.outcome_of(work, PATIENCE) for work in fresh + pushes + adds]

failed = outcomes.count("PeerFailed")
figures = (
    f"{failed} of {len(outcomes)} blocks gave peer_failed,"
    f" while {others.count('ok')} of {len(others)} other requests to the same ranks succeeded"
)
broken = set(others + outcomes) != {"ok"}
if not broken and not waiting:
    not_judged(f"the node held nothing: {figures}")
verdict(broken, figures)
