"""A node with one I/O thread keeps 2,000 endpoints busy with small puts, and its links go dark.

The control has 20 endpoints. It shows in some runs, and more often on a busy machine.
"""

from pathlib import Path
from time import sleep

from rig import CONTROL, PEER_FAILED, Node, give_up, network, outage, verdict

# Two seconds, the most that a handshake may add, and 50 ms to spare.
LATEST = 2.3

network(2)
target, origin = Node("target", 0), Node("origin", 1, io_threads=1)
flow = origin.flow("crowd", "batch", target, 20 if CONTROL else 2000, depth=2, size=8192)


def starved():
    """The I/O thread's waits for a core, which the promise excuses."""
    tasks = Path(f"/proc/{origin.process.pid}/task").iterdir()
    threads = [task for task in tasks if (task / "comm").read_text() == "stile-io\n"]
    return sum(int((task / "schedstat").read_text().split()[1]) for task in threads) / 1e9


latest = 0
for _ in range(3):
    sleep(4)
    before = starved()
    dark_by = outage(0, 4.5)[0]
    excused = starved() - before
    ends = [s.done for s in flow.steps() if s.t0 < dark_by < s.done and s.status == PEER_FAILED]
    if not ends:
        give_up("nothing failed")
    latest = max(latest, max(ends) - dark_by - excused)
verdict(latest > LATEST, f"peer_failed came up to {latest:.2f} s after the last packet")
