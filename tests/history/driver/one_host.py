"""All four nodes in one network namespace, so that their movers read each other's memory.

They keep their addresses, which are all on its loopback. Faults go by address, and so still strike
the frames of one node and lane. No fault but a kill or a pause can strike a read of memory.
"""

import os
from collections.abc import Iterable, Sequence

from .network import LANES, LOSSES, NODES, REFUSALS, Network, _ip, _ruleset, host, run


class OneHost(Network):
    @staticmethod
    def _build() -> None:
        addresses = [f"addr add {host(node, lane)}/24 dev lo" for node in NODES for lane in LANES]
        _ip(["link set lo up", *addresses])
        for node in NODES:
            run("ip", "netns", "attach", f"host{node}", str(os.getpid()))
        run("nft", "-f", "-", script=_ruleset("ip", "input", LOSSES | REFUSALS))

    def filter(self, action: str, paths: Sequence[tuple[int, int, int]], duration_ms: int) -> None:
        pairs = [(host(sender, lane), host(receiver, lane)) for sender, receiver, lane in paths]
        self._apply([], "ip", action, pairs, duration_ms)

    @staticmethod
    def reset_connections(node: int, lanes: Iterable[int]) -> int:
        own = " or ".join(f"src {host(node, lane)}" for lane in lanes)
        return len(run("ss", "-HKtn", "state", "established", own).splitlines())
