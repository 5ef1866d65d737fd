"""512 nodes each meet one machine every four seconds, at half of what its link carries.

It is cut off once, for 1.5 s. In the control it is not.
Their work for a second machine, with no limit, shows whether the cores keep up.
"""

from crowds import PACKETS_OF_A_CONTACT, Fleet, period, quantile, summary
from rig import CONTROL, not_judged, verdict

SENDERS, THEIR_HOSTS = 512, range(2, 6)
PACKETS_A_SECOND, SECONDS, CUT_AT, JUDGED_FROM, STEP = 2000, 36, 6, 24, 6
CONTACTS_A_SECOND = PACKETS_A_SECOND / PACKETS_OF_A_CONTACT

fleet = Fleet(6)
slow, prompt = fleet.start(0, 16), fleet.start(1, 16)
crowds = [fleet.start(host, SENDERS // len(THEIR_HOSTS), io_threads=1) for host in THEIR_HOSTS]
fleet.begin(after=4)
for crowd in crowds:
    crowd.flow("slow", slow, -3, SECONDS, rate=CONTACTS_A_SECOND / 2 / SENDERS)
    crowd.flow("prompt", prompt, -3, SECONDS, rate=0.25)
fleet.until(0)  # Their threads have started by now.
fleet.limit_packets(0, PACKETS_A_SECOND, queue_ms=100)
for at in range(0, SECONDS + 1, STEP):
    fleet.until(at)
    link, dials = fleet.link(0), sum(map(fleet.dials, THEIR_HOSTS))
    print(f"by {at} s: {link['packets']} packets, {link['drops']} drops, {dials} dials")
    if at == CUT_AT and not CONTROL:
        fleet.outage(0, 1.5)
fleet.drain(15)
everything = fleet.trains()
wrong = fleet.wrong_answers(everything)
trains, others = ([t for t in everything if t.flow == flow] for flow in ("slow", "prompt"))
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))
print("to the prompt machine:", summary(others), "wrong answers:", wrong)

if quantile([t.took for t in others], 0.9) > 0.5:
    not_judged("the cores are too busy")
late = [t for t in trains if t.began >= JUDGED_FROM]
good = sum(t.ok and JUDGED_FROM <= t.ended < SECONDS for t in trains)
failed = sum(t.failed for t in late)
dials_each = sum(map(fleet.dials, THEIR_HOSTS)) / len(everything)
verdict(
    wrong or good < 0.8 * len(late) or failed or dials_each >= 2,
    f"in the last {SECONDS - JUDGED_FROM} s of load, {len(late)} trains began, {good} succeeded"
    f" and {failed} failed; {dials_each:.2f} dials a train; {wrong} wrong answers",
)
