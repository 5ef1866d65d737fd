"""Nodes in this process that have little to do, and one peer on slow_host.py's far host.

For scenarios that launch_keyed.sh runs.
"""

import itertools
import random
import socket
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now
from time import sleep
from typing import NamedTuple

import slow_host
from rig import LANES, sh, verdict
from slow_host import rank, stile

_serial = itertools.count()


class Contact(NamedTuple):
    outcome: str
    took: float


class LightNodes:
    def __init__(self, count: int) -> None:
        _, peers = slow_host.start(mbit=8, queue_ms=1000, region_bytes=256 << 10)
        self._address, self._region = peers[0]
        self.nodes = [rank.start_node(1) for _ in range(count)]
        self._counts: list[int] = []

    def add(self, node: stile.Node) -> Contact:
        """On a new endpoint."""
        began, endpoint = now(), node.connect(self._address)
        work = endpoint.fetch_add(self._region.at(0), 1)
        contact = Contact(slow_host.outcome_of(work, 30), now() - began)
        if contact.outcome == "ok":
            self._counts.append(work.wait())
        endpoint.close()
        if len(counts := self._counts.copy()) != len(set(counts)):
            verdict(True, "two adds fetched one value")
        return contact

    def reset(self, node: stile.Node) -> Contact:
        """Of a new endpoint."""
        began, endpoint = now(), node.connect(self._address)
        contact = Contact(slow_host.outcome_of(endpoint.reset(), 30), now() - began)
        endpoint.close()
        return contact

    def add_in_turn(self, seconds: float) -> list[Contact]:
        """Each node begins one, evenly over that time."""

        def add(turn: int) -> Contact:
            sleep(seconds * turn / len(self.nodes))
            return self.add(self.nodes[turn])

        with ThreadPoolExecutor(len(self.nodes)) as pool:
            return list(pool.map(add, range(len(self.nodes))))

    def repeat(
        self, step: Callable[[stile.Node], Contact], seconds: float, rest: float, threads: int = 1
    ) -> list[Contact]:
        """Each node has so many threads, which rest for about so long before each step."""
        until, nodes = now() + seconds, self.nodes * threads

        def loop(turn: int) -> list[Contact]:
            luck, contacts = random.Random(turn), []
            while now() < until:
                sleep(rest * luck.uniform(0.5, 1.5))
                contacts.append(step(nodes[turn]))
            return contacts

        with ThreadPoolExecutor(len(nodes)) as pool:
            return list(itertools.chain(*pool.map(loop, range(len(nodes)))))


def keep_a_queue() -> None:
    """Of about 50 ms, on every lane. Its senders wait for their buffers, so it loses nothing."""

    def send(lane: int) -> None:
        own = socket.socket(type=socket.SOCK_DGRAM)
        own.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 60_000)
        while True:
            own.sendto(bytes(1400), (f"10.78.{lane}.2", 9))

    for lane in LANES:
        threading.Thread(target=send, args=(lane,), daemon=True).start()
    sleep(0.5)


def drop(lanes: Iterable[int], match: str = "") -> Callable[[], object]:
    """The far host silently drops what comes by those. Returns the function that mends it."""
    cards, table = ",".join(f"lane{lane}" for lane in lanes), f"ip drop{next(_serial)}"
    chain = f"chain c {{ type filter hook input priority 0; iifname {{ {cards} }} {match} drop; }};"
    sh("nft -f -", 0, f"table {table} {{ {chain} }}\n")
    return lambda: sh(f"nft delete table {table}", 0)


def judge(contacts: list[Contact], longest: float) -> None:
    failed = sum(contact.outcome != "ok" for contact in contacts)
    slowest = max(contact.took for contact in contacts)
    verdict(
        failed or slowest > longest,
        f"{failed} of {len(contacts)} contacts failed, and the slowest took {slowest:.2f} s",
    )
