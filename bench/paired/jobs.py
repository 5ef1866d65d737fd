"""The traffic that variants take turns at. A job draws bursts, each of which is one turn."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

BLOCK_BYTES = 2 << 20


class Train(NamedTuple):
    at_us: int  # From the start of its burst.
    src: int
    dst: int
    blocks: int
    block_bytes: int = BLOCK_BYTES


@dataclass(frozen=True)
class Job:
    about: str
    draw_burst: Callable[[random.Random, int], list[Train]]  # For so many cores.
    flags: str = "--ring-mib 64"
    fault_every: int = 0  # A port fails under one train in so many.


def long_train(draw: random.Random) -> int:
    return min(max(int(draw.lognormvariate(4, 0.9)), 1), 200)


def free(draw: random.Random, cores: int) -> list[Train]:
    """On 32 cores, the scoreboard's `free`: 12 senders, each with six of 20 receivers."""
    senders, receivers = max(2, cores * 12 // 32), max(3, cores * 20 // 32)
    trains = []
    for _ in range(draw.choice((1, 1, 1, 2, 2, 5) if cores >= 16 else (1, 1, 1, 1, 1, 2))):
        src = draw.randrange(senders)
        dst = senders + (2 * src + draw.randrange(6)) % receivers
        trains.append(Train(draw.randrange(20_000), src, dst, long_train(draw)))
    return trains


def pair(draw: random.Random, _cores: int) -> list[Train]:
    return [Train(0, 0, 1, draw.randrange(64, 200))]


def ranks(draw: random.Random, _cores: int) -> list[Train]:
    blocks = draw.randrange(16, 64)
    return [Train(draw.randrange(1000), rank, 8 + rank, blocks) for rank in range(8)]


def block(_draw: random.Random, _cores: int) -> list[Train]:
    return [Train(at_us, 0, 1, 1) for at_us in range(0, 40_000, 4000)]


def short(draw: random.Random, cores: int) -> list[Train]:
    """100 ms of the scoreboard's `short`, in which a node begins 20 trains a second."""
    nodes = 2 * cores
    return [
        Train(draw.randrange(100_000), src, (src + draw.randrange(1, nodes)) % nodes, 4, 32 << 10)
        for src in (draw.randrange(nodes) for _ in range(2 * nodes))
    ]


JOBS = {
    "free": Job("the main job: bursts of long trains while ports fail", free, fault_every=16),
    "pair": Job("long trains of one pair", pair),
    "ranks": Job("eight pairs at once, as the ranks of one model are", ranks),
    "block": Job("lone blocks, 4 ms apart", block),
    "short": Job("trains of four 32 KiB blocks among many nodes", short, "--ring-mib 1"),
}
