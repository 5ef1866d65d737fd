"""A node with one I/O thread keeps 2,000 endpoints busy with small puts, and its links go dark.

The control has 20 endpoints.
"""

from pathlib import Path
from time import sleep

from rig import CONTROL, PEER_FAILED, Node, give_up, network, outage, verdict

network(2)
target, origin = Node("target", 0), Node("origin", 1, io_threads=1)
flow = origin.flow("crowd", "batch", target, 20 if CONTROL else 2000, depth=2, size=8192)
tasks = Path(f"/proc/{origin.process.pid}/task").iterdir()
thread = next(task for task in tasks if (task / "comm").read_text() == "stile-io\n")


def starved():
    """How long the thread has waited for a core, which the promise excuses."""
    return int((thread / "schedstat").read_text().split()[1]) / 1e9


latest = 0
for _ in range(3):
    sleep(4)
    before = starved()
    began, _ = outage(0, 4.5)
    excused = starved() - before
    failed = [s.done for s in flow.steps() if s.t0 < began < s.done and s.status == PEER_FAILED]
    if not failed:
        give_up("nothing failed")
    latest = max(latest, max(failed) - began - excused)
verdict(latest > 2.3, f"peer_failed came up to {latest:.2f} s after the last packet")
