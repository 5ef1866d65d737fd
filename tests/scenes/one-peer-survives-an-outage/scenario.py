"""One node hands 4 KiB blocks to one peer, each on a new endpoint, at half of their link's rate.

The link is cut once, for 1.5 s. In the control it is not.
"""

from crowds import PACKETS_OF_A_CONTACT, Fleet, period
from rig import CONTROL, verdict

PACKETS_A_SECOND, SECONDS, CUT_AT, JUDGED_FROM, STEP = 2000, 36, 6, 24, 6

fleet = Fleet(2)
target, sender = fleet.start(0), fleet.start(1)
fleet.limit_packets(0, PACKETS_A_SECOND, queue_ms=100)
fleet.begin()
sender.flow("blocks", target, 0, SECONDS, rate=PACKETS_A_SECOND / PACKETS_OF_A_CONTACT / 2)
for at in range(0, SECONDS + 1, STEP):
    fleet.until(at)
    packets, dials = fleet.link(0)["packets"], fleet.dials(1)
    print(f"by {at} s: {packets} packets, {dials} dials,", sender.meters())
    if at == CUT_AT and not CONTROL:
        fleet.outage(0, 1.5)
fleet.drain(5)
trains = fleet.trains()
wrong = fleet.wrong_answers(trains)
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))

late = [t for t in trains if t.began >= JUDGED_FROM]
good = sum(t.ok and JUDGED_FROM <= t.ended < SECONDS for t in trains)
dials_each = fleet.dials(1) / len(trains)
verdict(
    wrong or good < 0.8 * len(late) or any(t.failed for t in late) or dials_each >= 2,
    f"in the last {SECONDS - JUDGED_FROM} s of load, {len(late)} trains began and {good} succeeded;"
    f" {sum(t.failed for t in trains)} failed in all, with {dials_each:.2f} dials a train,"
    f" and {sum(t.outcome == 'open' for t in trains)} still wait; {wrong} wrong answers",
)
