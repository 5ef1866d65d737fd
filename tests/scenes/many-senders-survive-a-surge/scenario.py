"""Sixteen nodes hand 4 KiB blocks on new endpoints to one peer, at half of its link's rate.

For 4 s they offer twice what it carries. In the control they do not.
"""

from crowds import PACKETS_OF_A_CONTACT, Fleet, period
from rig import CONTROL, verdict

SENDERS, PACKETS_A_SECOND, SECONDS, SURGE, JUDGED_FROM, STEP = 16, 1000, 36, (3, 7), 24, 6
SHARE = PACKETS_A_SECOND / PACKETS_OF_A_CONTACT / SENDERS

fleet = Fleet(2)
target, senders = fleet.start(0), fleet.start(1, SENDERS, io_threads=1)
fleet.limit_packets(0, PACKETS_A_SECOND, queue_ms=100)
fleet.begin()
senders.flow("blocks", target, 0, SECONDS, rate=0.5 * SHARE)
if not CONTROL:
    senders.flow("surge", target, *SURGE, rate=1.5 * SHARE)
fleet.until(SECONDS)
fleet.drain(5)
trains = fleet.trains()
wrong = fleet.wrong_answers(trains)
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))

offered = sum(t.began >= JUDGED_FROM for t in trains)
good = sum(t.ok and JUDGED_FROM <= t.ended < SECONDS for t in trains)
failed, dials_each = sum(t.failed for t in trains), fleet.dials(1) / len(trains)
verdict(
    wrong or failed or good < 0.8 * offered or dials_each >= 2,
    f"in the last {SECONDS - JUDGED_FROM} s of load, {offered} trains began and {good} succeeded;"
    f" {failed} failed in all, with {dials_each:.2f} dials a train; {wrong} wrong answers",
)
