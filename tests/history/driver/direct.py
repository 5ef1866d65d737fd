"""The faults of a run whose cards READ: cables that are pulled under reads, and pauses and kills.

Each episode begins once the victim's cards are reading, and lasts until what it is for has been
seen. So no case is left to chance, however little the guest gets done in a second.
"""

import time
from collections.abc import Callable, Sequence
from time import monotonic_ns
from typing import Any

from .cluster import PATIENCE_S, Cluster
from .episodes import FATAL_MS, MORTAL, SURVIVABLE_MS, Episodes
from .network import FABRIC, NODES
from .rails import Rails

# Several blocks' worth.
ENOUGH_BYTES = 512 << 10
MOST_TRIES = 5


class Direct(Episodes):
    def __init__(self, network: Rails, cluster: Cluster, seed: int):
        super().__init__(network, cluster, seed)
        self._rails = network

    def own_deck(self) -> list[Callable[[], object]]:
        first, second, third, last = self._random.sample(NODES, len(NODES))
        mortal = self._random.choice(MORTAL)
        return [
            lambda: self._pull_cables("roce_cable", first, [self._random.choice(FABRIC)]),
            lambda: self._pull_all_cables(second),
            lambda: self._under_reads(last, lambda: self._stop("short_stop", SURVIVABLE_MS, last)),
            lambda: self._under_reads(third, self._link_down),
            lambda: self._under_reads(first, lambda: self._stop("long_stop", FATAL_MS, first)),
            lambda: self._under_reads(mortal, lambda: self._kill("instant_restart", 0, mortal)),
            self._see_all_read_again,
        ]

    def _await_rise(self, node: int, counter: str, by: int) -> int:
        """Returns how far that count of the node's has risen, once that is enough or time is up."""
        deadline = time.monotonic() + PATIENCE_S
        with self._cluster.following(node, "counters") as so_far:
            while True:
                records: list[dict[str, Any]] = so_far()
                risen: int = records[-1][counter] - records[0][counter] if records else 0
                if risen >= by or time.monotonic() > deadline or not self._cluster.all_alive():
                    return risen
                time.sleep(0.05)

    def _under_reads(self, node: int, episode: Callable[[], None]) -> None:
        self._await_rise(node, "bytes_by_rdma", ENOUGH_BYTES)
        episode()

    def _pull_all_cables(self, victim: int) -> None:
        """Again, if it so happened that no reference was sent to the dead cards."""
        for _ in range(MOST_TRIES):
            if self._pull_cables("roce_cables", victim, FABRIC):
                return

    def _pull_cables(self, name: str, victim: int, lanes: Sequence[int]) -> int:
        """Until whole blocks have come all the same. Returns how many bytes were sent again."""
        sender = (victim - 1) % len(NODES)
        self._await_rise(victim, "bytes_by_rdma", ENOUGH_BYTES)
        before = monotonic_ns()
        with self._cluster.following(sender, "counters") as counters:
            self._await_rise(sender, "operations", 1)
            self._rails.roce_cables(victim, lanes, plugged=False)
            by_tcp = self._await_rise(victim, "bytes_on_the_fabric", ENOUGH_BYTES)
            reissued: int = counters()[-1]["reissued_bytes"] - counters()[0]["reissued_bytes"]
        self._rails.roce_cables(victim, lanes, plugged=True)
        self._note(name, victim, lanes, [before, monotonic_ns()], by_tcp=by_tcp, reissued=reissued)
        return reissued

    def _see_all_read_again(self) -> None:
        risen = [self._await_rise(node, "bytes_by_rdma", 1) for node in NODES]
        self._cluster.record("reading_again", nodes=sum(each > 0 for each in risen))
