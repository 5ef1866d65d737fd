"""Four urgent and sixteen bulk senders fill the link of a receiver with `max_connections = 40`.

In the control it has the default.
"""

import collections

from crowds import Fleet, summary
from rig import CONTROL, verdict

SECONDS, JUDGED_FROM = 40, 14

fleet = Fleet(3)
target = fleet.start(0, max_connections=0 if CONTROL else 40)
urgent, bulk = fleet.start(1, 4, io_threads=1), fleet.start(2, 16, io_threads=1)
fleet.limit_bits(0, 200, queue_ms=300)
fleet.begin()
steady = {"window": 2, "endpoints": "kept"}
urgent.flow("urgent", target, 0, SECONDS, bytes=2 << 20, priority="urgent", **steady)
half = {"nodes": 8, "bytes": 256 << 10, "priority": "bulk", **steady}
bulk.flow("bulk", target, 0, SECONDS, **half)
bulk.flow("bulk", target, 8, SECONDS, first_node=8, spread=1, **half)
fleet.until(JUDGED_FROM)
earlier_dials = fleet.dials(2)
fleet.until(SECONDS)
dials = (fleet.dials(2) - earlier_dials) / (SECONDS - JUDGED_FROM)
fleet.drain(10)
trains = fleet.trains()
wrong = fleet.wrong_answers(trains)
for flow in "urgent", "bulk":
    print(flow, summary([t for t in trains if t.flow == flow]))

done = collections.Counter(t.node for t in trains if t.ok and JUDGED_FROM < t.ended < SECONDS)
blocks = [done[bulk.first_id + n] for n in range(bulk.nodes)]
print(f"blocks of each bulk sender from {JUDGED_FROM} to {SECONDS} s:", blocks)
longest = max(t.took for t in trains if t.flow == "bulk")
starved = sum(count < sum(blocks) / len(blocks) / 5 for count in blocks)
verdict(
    wrong or starved or longest > 15,
    f"{starved} of {len(blocks)} bulk senders got under a fifth of an even share of their class,"
    f" and {blocks.count(0)} got nothing; the slowest block took {longest:.1f} s;"
    f" they dialled {dials:.0f} times a second; {wrong} wrong answers",
)
