"""Checks the STILE plugin under real faults, or times NIXL's backends. It needs root."""

import argparse
import contextlib
import itertools
import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "history"))

import numpy as np  # noqa: E402
from driver.network import FABRIC, LANES, Network  # noqa: E402
from rank import POOL_BYTES, Refused, Remote  # noqa: E402

REQUESTS = 8  # At once. Together they have half of the pool's pages.


class Pair:
    def __init__(self, backend: str, options: argparse.Namespace):
        self._backend, self._options = backend, options
        self._random, self._stamps = np.random.default_rng(1), itertools.count(1)
        self.near, self.far = Remote(0, backend, options), Remote(1, backend, options)
        self.near.meet(*self.far.card())

    def draw(self, count: int = REQUESTS) -> list[dict[int, np.ndarray]]:
        """For each side, the scattered pages of so many requests."""
        stamps = list(itertools.islice(self._stamps, count))
        pages = np.arange(POOL_BYTES // (self._options.page_kib << 10), dtype=np.int32)
        sides = (self._random.permutation(pages).reshape(2 * count, -1) for _ in range(2))
        return [dict(zip(stamps, side)) for side in sides]

    def rate(self, operation: str, rounds: int) -> float:
        """In GB/s. Every word and notification is checked, while the clock is stopped."""
        taken = 0.0
        for _ in range(rounds):
            here, there = self.draw()
            ends = [(self.near, here), (self.far, there)]
            (source, read), (target, written) = ends if operation == "WRITE" else ends[::-1]
            source.fill(read)
            taken += self.near.move(operation, here, there)
            assert sorted(map(int, self.far.hear(REQUESTS))) == list(here)
            assert target.holds(written), "a page is wrong"
        return rounds * POOL_BYTES / 2 / taken / 1e9

    def restart_far(self) -> None:
        self.far.process.kill()
        self.far.process.join()
        self.far = Remote(1, self._backend, self._options)

    def close(self) -> None:
        self.near.close()
        self.far.close()


def refusal(call: Callable[..., object], *arguments: object) -> str:
    try:
        call(*arguments)
    except Refused as error:
        return str(error)
    raise AssertionError("the call was not refused")


def pages_are_right_while_lanes_stall_and_die(pair: Pair, network: Network) -> str:
    dice, resets = np.random.default_rng(2), 0
    with ThreadPoolExecutor(1) as pool:
        work = pool.submit(lambda: [pair.rate(operation, 16) for operation in ("WRITE", "READ")])
        while not work.done():
            stalled, *killed = dice.permutation(FABRIC)
            network.filter("drop", [(0, 1, stalled), (1, 0, stalled)], dice.integers(20, 200))
            resets += network.reset_connections(dice.integers(2), killed)
            time.sleep(dice.uniform(0.02, 0.2))
    work.result()
    assert resets > 0
    return f"{resets} connections were reset"


def long_notifications_outlast_an_outage_in_order(pair: Pair, network: Network) -> str:
    notes = [secrets.token_bytes(size) for size in (1, 5000, 1 << 20, 9)]
    network.filter("drop", [(1, 0, lane) for lane in LANES], 3000)
    pair.near.tell(notes)
    assert pair.far.hear(len(notes)) == notes
    return "3 s with no lane"


def an_abandoned_write_is_never_announced(pair: Pair, network: Network) -> str:
    network.filter("drop", [(0, 1, lane) for lane in LANES], 1000)
    pair.near.start("WRITE", *pair.draw(1))
    with contextlib.suppress(Refused):
        pair.near.abandon()
    pair.rate("WRITE", 2)
    return "and later ones are right"


def truncated_metadata_is_refused(pair: Pair, _: Network) -> str:
    metadata, pages = pair.far.card()
    pair.near.forget()
    errors = {refusal(pair.near.meet, metadata[:at], pages) for at in range(len(metadata) - 1)}
    errors.add(refusal(pair.near.meet, metadata.replace(b"-nixl\1", b"-nixl\2"), pages))
    pair.near.meet(metadata, pages)
    return ", ".join(sorted(errors))


def a_successor_gets_nothing_meant_for_its_predecessor(pair: Pair, _: Network) -> str:
    pair.restart_far()
    card = pair.far.card()
    errors = refusal(pair.near.move, "WRITE", *pair.draw(1)), refusal(pair.near.meet, *card)
    pair.near.tell([b"0"])
    assert pair.far.is_blank()
    pair.near.forget()
    pair.near.meet(*card)
    pair.rate("WRITE", 2)
    return ", ".join(errors)


def deregistered_memory_is_closed(pair: Pair, _: Network) -> str:
    pair.far.deregister()
    return refusal(pair.near.move, "READ", *pair.draw(1))


SCENES = (
    pages_are_right_while_lanes_stall_and_die,
    long_notifications_outlast_an_outage_in_order,
    an_abandoned_write_is_never_announced,
    truncated_metadata_is_refused,
    a_successor_gets_nothing_meant_for_its_predecessor,
    deregistered_memory_is_closed,
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--module", default="nixl", help="NIXL's Python package, or stile.nixl")
    parser.add_argument("--time", nargs="+", metavar="BACKEND", help="in turn, three times each")
    parser.add_argument("--page-kib", type=int, default=32)
    parser.add_argument("--scratch", type=Path, default=Path("build/nixl-scratch"))
    options = parser.parse_args()
    options.scratch.mkdir(parents=True, exist_ok=True)
    network = Network(options.scratch)
    (key := options.scratch / "cluster.key").touch(0o600)
    key.write_text(secrets.token_hex(32))

    for backend in (options.time or []) * 3:
        with contextlib.closing(Pair(backend, options)) as pair:
            pair.rate("WRITE", 1)  # It connects.
            write, read = pair.rate("WRITE", 5), pair.rate("READ", 5)
            print(f"{backend:8} write {write:5.2f} GB/s   read {read:5.2f} GB/s", flush=True)
    if not options.time:
        with contextlib.closing(Pair("STILE", options)) as pair:
            for scene in SCENES:
                print(f"ok  {scene.__name__}: {scene(pair, network)}", flush=True)


if __name__ == "__main__":
    main()
