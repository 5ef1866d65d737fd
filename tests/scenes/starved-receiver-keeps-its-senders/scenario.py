"""511 processes each keep one block of 4 KiB out to a receiver that has a core to itself.

For 16 s, fifteen other processes compute on that core. In the control none does.
"""

import collections
import os
import subprocess
from time import monotonic as now
from time import sleep

from rig import BUILD, CONTROL, not_judged, verdict

SENDERS, SECONDS, STARVED_FROM, STARVED_FOR, HOGS = 511, 22, 4, 16, 15

own_core, *other_cores = map(str, sorted(os.sched_getaffinity(0)))
if not other_cores:
    not_judged("it needs more than one core")


def start(cores: list[str], number: int, *words: object) -> subprocess.Popen:
    lanes = ",".join(
        f"{'+' * (lane == 4)}127.{lane}.{number >> 8}.{number & 255}:7000" for lane in range(1, 5)
    )
    program = [f"{BUILD}/tests/rig/rig_incast", lanes, "card", *map(str, words)]
    pinned = ["taskset", "-c", ",".join(cores)]
    return subprocess.Popen(pinned + program, stdout=subprocess.PIPE, text=True)


receiver, zero = start([own_core], 1), now() + 3
senders = [start(other_cores, n + 2, n, int(zero * 1e9), SECONDS) for n in range(SENDERS)]
if not CONTROL:
    sleep(max(0, zero + STARVED_FROM - now()))
    spin = ["taskset", "-c", own_core, "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(spin) for _ in range(HOGS)]
    sleep(STARVED_FOR)
    for hog in hogs:
        hog.kill()

# By periods of two seconds. A report covers the second before it.
periods = collections.defaultdict(collections.Counter)
for sender in senders:
    for line in sender.communicate()[0].splitlines():
        second, outcome, times = line.split()
        periods[int(float(second) - 0.5) // 2 * 2][outcome] += int(times)
for begin, outcomes in sorted(periods.items()):
    print(f"{begin:3} s:", dict(outcomes))


def total(begin: int, end: int, succeeded: bool) -> int:
    counts = (count for at in range(begin, end, 2) for count in periods[at].items())
    return sum(times for outcome, times in counts if outcome.endswith("ok") == succeeded)


if any(outcomes["wrong_count"] for outcomes in periods.values()):
    verdict(True, "a counter was wrong")
failed = total(0, 24, succeeded=False)
if not failed and total(0, 4, succeeded=True) < SENDERS:
    not_judged("the receiver did not carry its load beforehand")
verdict(
    failed > 5,
    f"{failed} blocks and resets failed at a living receiver;"
    f" {total(14, 20, succeeded=True)} succeeded from 14 to 20 s",
)
