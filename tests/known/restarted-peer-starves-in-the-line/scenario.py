"""A node keeps 64 first contacts out to 16 ranks behind a slow link.

A seventeenth rank dies with 3,000 waiting for it, restarts, and is sent one block at a time.
In the control those blocks are for an eighteenth, which has had none before.
"""

from crowds import Fleet, summary
from rig import CONTROL, give_up, verdict

RANKS, SECONDS, JUDGED_FROM = 16, 40, 12

fleet = Fleet(2)
others, victim, bystander = fleet.start(0, RANKS), fleet.start(0), fleet.start(0)
sender = fleet.start(1)
fleet.limit_packets(0, 1500, queue_ms=100)
fleet.begin()
sender.flow("others", others, 0, SECONDS, window=64)
sender.flow("flood", victim, 4, 5, burst=3000)
fleet.until(4.5)
victim.kill()
fleet.until(10)
victim = victim.successor()
fleet.until(11)
print("the sender at 11 s:", sender.meters())
sender.flow("judged", bystander if CONTROL else victim, JUDGED_FROM, SECONDS, window=1)
fleet.until(SECONDS)
fleet.drain(10)
trains = fleet.trains()
wrong = fleet.wrong_answers([t for t in trains if t.peer != victim.first_id])
for flow in "others", "flood", "judged":
    print(flow, summary([t for t in trains if t.flow == flow]))

if any(t.flow == "flood" and t.ended > JUDGED_FROM for t in trains):
    give_up("the dead process's work had not ended")
worst = max((t for t in trains if t.flow == "judged"), key=lambda t: t.took)
passed = sum(
    t.flow == "others" and t.ok and t.began > worst.began and t.ended < worst.ended for t in trains
)
verdict(
    wrong or (worst.took > 10 and passed > 50 * RANKS),
    f"a block for the live peer was issued at {worst.began:.1f} s and took {worst.took:.1f} s,"
    f" with load until {SECONDS} s; {passed} later blocks for its {RANKS} neighbours passed it;"
    f" {wrong} wrong answers",
)
