"""One node hands 4 KiB blocks on new endpoints to 64 nodes of a machine, at 60% of its link.

It has 30 more a second for 64 other nodes there, which are killed. In the control they are not.
"""

from crowds import PACKETS_OF_A_CONTACT, Fleet, period, quantile
from rig import CONTROL, verdict

PACKETS_A_SECOND, SECONDS, KILLED_AT, JUDGED_FROM, STEP = 1000, 20, 4, 8, 4

fleet = Fleet(2)
living, victims = (fleet.start(0, 64, io_threads=1) for _ in range(2))
sender = fleet.start(1, io_threads=1)
fleet.limit_packets(0, PACKETS_A_SECOND, queue_ms=300)
fleet.begin()
sender.flow("living", living, 0, SECONDS, rate=0.6 * PACKETS_A_SECOND / PACKETS_OF_A_CONTACT)
sender.flow("victims", victims, 0, SECONDS, rate=30)
fleet.until(KILLED_AT)
if not CONTROL:
    victims.kill()
fleet.until(SECONDS)
fleet.drain(5)
everything = fleet.trains()
trains, doomed = ([t for t in everything if t.flow == flow] for flow in ("living", "victims"))
wrong = fleet.wrong_answers(trains)
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))

offered = sum(t.began >= JUDGED_FROM for t in trains)
good = sum(t.ok and JUDGED_FROM <= t.ended < SECONDS for t in trains)
failed, unended = sum(t.failed for t in trains), sum(t.outcome == "open" for t in doomed)
verdicts = [t.took for t in doomed if t.failed and t.began > KILLED_AT]
median, latest = quantile(verdicts, 0.5), max(verdicts, default=0)
verdict(
    wrong or failed or unended or good < 0.8 * offered or median > 2.25,
    f"{good} trains to the living succeeded while {offered} began, and {failed} failed;"
    f" those to the dead failed after {median:.2f} s, and {latest:.2f} s at most,"
    f" and {unended} still wait; {wrong} wrong answers",
)
