"""All four nodes in one network namespace, so that their movers read each other's memory.

Their lanes are on loopback, where each dials from its own address. Faults go by address, and so
still strike the frames of one node and lane. Only a kill or a pause can strike a read of memory.
"""

import os
from collections.abc import Iterable, Sequence

from .network import LOSSES, NODES, REFUSALS, Network, _ip, _ruleset, host, run


class OneHost(Network):
    @staticmethod
    def _build() -> None:
        Network.prefix = "127.201"
        _ip(["link set lo up"])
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
