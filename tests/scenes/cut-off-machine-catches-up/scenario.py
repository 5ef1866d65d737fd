"""Three machines of six nodes hand each other 4 KiB on new endpoints, at two thirds of their links.

One machine is cut off once, for 3 s. In the control none is.
"""

import collections
import itertools

from crowds import Fleet, period
from rig import CONTROL, verdict

HOSTS, RANKS, TRAINS_A_SECOND, SECONDS, CUT_AT, SETTLED_AT, STEP = 3, 6, 12.3, 48, 6, 18, 6

fleet = Fleet(HOSTS)
crowds = [fleet.start(host, RANKS, io_threads=1) for host in range(HOSTS)]
fleet.begin(after=3)
for crowd, other in itertools.permutations(crowds, 2):
    crowd.flow("blocks", other, -2, SECONDS, rate=TRAINS_A_SECOND / (HOSTS - 1))
fleet.until(0)
for host in range(HOSTS):
    fleet.limit_packets(host, 1500, queue_ms=100)
for at in range(0, SECONDS + 1, STEP):
    fleet.until(at)
    packets = [fleet.link(host)["packets"] for host in range(HOSTS)]
    dials = [fleet.dials(host) for host in range(HOSTS)]
    held = [crowd.meters()["held"] for crowd in crowds]
    print(f"by {at} s: {packets} packets, {dials} dials, {held} held")
    if at == CUT_AT and not CONTROL:
        fleet.outage(0, 3)
fleet.drain(5)
trains = fleet.trains()
wrong = fleet.wrong_answers(trains)
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))

early, late = ([t for t in trains if t.began < at < t.ended] for at in (SETTLED_AT, SECONDS))
print("waiting at the end, by machine:", dict(collections.Counter(t.node // RANKS for t in late)))
failed = sum(t.failed and t.began > SETTLED_AT for t in trains)
dials_each = sum(map(fleet.dials, range(HOSTS))) / len(trains)
verdict(
    wrong or len(late) > max(len(early), 300) or failed or dials_each >= 2,
    f"{len(early)} trains waited at {SETTLED_AT} s, and {len(late)} at {SECONDS} s;"
    f" {failed} that began after {SETTLED_AT} s failed;"
    f" {dials_each:.2f} dials a train; {wrong} wrong answers",
)
