"""Sixteen ranks get blocks of 256 KiB from another machine's sixteen, at half of 20 Mbit/s.

Once, each asks for eight more, which leaves each endpoint 20 kB/s. In the control none does.
"""

from crowds import Fleet, period
from rig import CONTROL, verdict

RANKS, BLOCK, MBIT, SECONDS, BURST_AT, STEP = 16, 256 << 10, 20, 45, 5, 5
BLOCKS_A_SECOND = MBIT * 1e6 / 8 / BLOCK

fleet = Fleet(2)
owners, readers = fleet.start(0, RANKS, io_threads=1, filled=1), fleet.start(1, RANKS, io_threads=1)
for host in 0, 1:
    fleet.limit_bits(host, MBIT, queue_ms=20)
fleet.begin()
readers.flow("steady", owners, 0, SECONDS, op="get", bytes=BLOCK, rate=BLOCKS_A_SECOND / 2 / RANKS)
readers.flow("burst", owners, BURST_AT, SECONDS, op="get", bytes=BLOCK, burst=0 if CONTROL else 8)
fleet.until(SECONDS)
trains = fleet.trains()
wrong = fleet.wrong_answers(trains)
for at in range(0, SECONDS, STEP):
    print(period(trains, at, at + STEP))

# A link that stayed full of useful work would have caught up 27 s after the burst.
used = sum(t.ok and t.ended > BURST_AT for t in trains) / BLOCKS_A_SECOND / (SECONDS - BURST_AT)
waiting, failed = sum(t.outcome == "open" for t in trains), sum(t.failed for t in trains)
verdict(
    wrong or failed or waiting > 20,
    f"in the last {SECONDS - BURST_AT} s, finished blocks made up {used:.0%} of the link;"
    f" {waiting} of {len(trains)} still wait, and {failed} failed; {wrong} wrong answers",
)
