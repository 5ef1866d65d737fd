"""An outage of 2.5 s meets a sender whose links to sixteen ranks of one host are full.

A push that begins 0.9 s into it should outlast it. In the control the sender is idle.
"""

from time import monotonic as now
from time import sleep

import slow_host
from rig import CONTROL, give_up, not_judged, verdict

BLOCK = bytes(2 << 20)

sender, peers = slow_host.start(mbit=20, queue_ms=300, region_bytes=len(BLOCK))


def until(moment: float) -> None:
    sleep(max(0, moment - now()))


def burst() -> list:
    """A block for each rank, and meanwhile two rounds of first contacts. It is still under way."""
    pushes = [sender.push(address, [(BLOCK, region.at(0))]) for address, region in peers]
    sleep(0.5)
    for _ in range(2):
        endpoints = [sender.connect(address) for address, _ in peers]
        adds = [endpoint.add(region.at(0), 1) for endpoint, (_, region) in zip(endpoints, peers)]
        for add in adds:
            add.wait(30)
        for endpoint in endpoints:
            endpoint.close()
    return pushes


def outage() -> tuple[str, float]:
    """Returns the later push's outcome, and how long before its deadline every lane was back."""
    address, region = peers[0]
    slow_host.cut()
    began = now()
    first = sender.push(address, [(b"first", region.at(64))])  # It fails, and rightly.
    until(began + 0.9)
    second, started = sender.push(address, [(b"second", region.at(128))]), now()
    until(began + 2.48)
    slow_host.heal()
    slow_host.check_lanes()
    spare = started + 2 - now()
    outcome = slow_host.outcome_of(second, 20)
    print(f"the lanes were back {spare:.2f} s early: {outcome} after {now() - started:.2f} s")
    slow_host.outcome_of(first, 20)
    return outcome, spare


results = []
for _ in range(10):
    pushes = [] if CONTROL else burst()
    results.append(outage())
    for push in pushes:  # The outage has failed these too, and rightly.
        slow_host.outcome_of(push, 20)
    sleep(1)

judged = [outcome for outcome, spare in results if spare > 0.3]
failed = judged.count("PeerFailed")
if not judged:
    not_judged("every outage ran over")
if not failed and set(judged) != {"ok"}:
    give_up(f"the pushes that could be judged gave {judged}")
verdict(
    failed,
    f"{failed} of {len(judged)} pushes gave peer_failed,"
    " though every lane was back over 0.3 s before their deadline",
)
