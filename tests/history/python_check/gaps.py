"""When a thread of this process was kept off a core. Each gap is yielded as its start, in ns."""

import contextlib
import os
import time
from pathlib import Path

TICK_NS, SHORTEST_GAP_NS = 25_000_000, 15_000_000


def gaps(stop):
    """Only the kernel's word counts: a call that kept the GIL must not write its own excuse."""
    waited_ns, last_ns = {}, time.monotonic_ns()
    while not stop.wait(TICK_NS / 1e9):
        gap_ns, now_ns = 0, time.monotonic_ns()
        for task in os.listdir("/proc/self/task"):
            with contextlib.suppress(OSError, IndexError):
                total = int(Path(f"/proc/self/task/{task}/schedstat").read_bytes().split()[1])
                gap_ns, waited_ns[task] = max(gap_ns, total - waited_ns.get(task, 0)), total
        if gap_ns >= max(SHORTEST_GAP_NS, (now_ns - last_ns) // 4):
            yield min(last_ns, now_ns - gap_ns)
        last_ns = now_ns
