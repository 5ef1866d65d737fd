"""Runs all the variants at once, on traces whose bursts never overlap."""

import csv
import itertools
import json
import os
import random
import shlex
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from jobs import Job, Train

# A turn begins this long before its burst, since slots are checked again 10 ms before they are
# needed, and ends this long after the burst should have.
MARGIN_US = 12_000
PIECE_BYTES = 64 << 10
FAULTS = (("stall", 50_000), ("drop", 400_000), ("kill", 100_000))


class Failed(Exception):
    """A replay failed, or gave a wrong answer."""


@dataclass(frozen=True)
class Variant:
    name: str
    environment: dict[str, str]
    program: str
    flags: list[str]

    @staticmethod
    def parse(text: str, usual_program: Path) -> "Variant":
        """`NAME: [VARIABLE=VALUE...] [PROGRAM] [FLAG...]`"""
        name, _, rest = text.partition(":")
        words, environment = shlex.split(rest), {}
        while words and "=" in words[0] and not words[0].startswith("-"):
            variable, _, value = words.pop(0).partition("=")
            environment[variable] = value
        program = words.pop(0) if words and not words[0].startswith("-") else str(usual_program)
        return Variant(name, environment, program, words)


@dataclass(frozen=True)
class Turn:
    burst: list[Train]
    at_us: int
    until_us: int


@dataclass(frozen=True)
class Outcome:
    """One variant's, in one round."""

    report: dict[str, Any]  # What `replay --json` wrote.
    train_us: list[int]  # In the same order for every variant.
    overruns: int  # Trains that ran into the next turn.


def schedule(
    bursts: list[list[Train]], variants: int, gb_s: float, draw: random.Random
) -> list[list[Turn]]:
    """Each variant's turns. A turn is long enough for its bytes to move at `gb_s`."""
    turns: list[list[Turn]] = [[] for _ in range(variants)]
    now_us = 0
    for burst in bursts:
        busy_us = 0.0
        for train in burst:
            busy_us = max(busy_us, train.at_us) + train.blocks * train.block_bytes / gb_s / 1e3
        for variant in draw.sample(range(variants), variants):
            at_us = now_us + MARGIN_US
            now_us = at_us + int(busy_us) + MARGIN_US
            turns[variant].append(Turn(burst, at_us, now_us))
    return turns


def write_files(turns: list[Turn], fault_every: int, stem: Path) -> None:
    trains = [t._replace(at_us=turn.at_us + t.at_us) for turn in turns for t in turn.burst]
    victims = trains[fault_every // 2 :: fault_every] if fault_every else []
    faults = [
        (t.at_us + 2000, action, t.dst if n % 2 else t.src, "*", (n + n // 3) % 3, duration_us)
        for n, (t, (action, duration_us)) in enumerate(zip(victims, itertools.cycle(FAULTS)))
    ]
    files = {
        "trace": ["at_us,src,dst,blocks,block_bytes,piece_bytes".split(",")]
        + [[*map(str, train), str(PIECE_BYTES)] for train in trains],
        "faults": ["at_us,action,node,peer,lane,duration_us".split(",")]
        + [list(map(str, fault)) for fault in faults],
    }
    for kind, rows in files.items():
        Path(f"{stem}.{kind}").write_text("".join(",".join(row) + "\n" for row in rows))


def start(variant: Variant, flags: list[str], stem: Path) -> "subprocess.Popen[str]":
    files = ["--faults", f"{stem}.faults", "--json", f"{stem}.json", "--trains", f"{stem}.csv"]
    own = [word for word in variant.flags if word != "--crew"]
    harness = ["--even-harness"] if own == variant.flags else []
    return subprocess.Popen(
        [variant.program, "replay", f"{stem}.trace", "--start-on-cue"]
        + [*files, *flags, *harness, *own],
        env=os.environ | variant.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def read_outcome(turns: list[Turn], stem: Path) -> Outcome:
    with open(f"{stem}.csv") as file:
        rows = list(csv.DictReader(file))
    if any(row["status"] != "ok" for row in rows):
        raise Failed(f"{stem.name}: a train failed")
    train_us = [int(row["seen_us"]) for row in rows]
    allowed_us = [turn.until_us - turn.at_us - t.at_us for turn in turns for t in turn.burst]
    overruns = sum(took > allowed for took, allowed in zip(train_us, allowed_us, strict=True))
    return Outcome(json.loads(Path(f"{stem}.json").read_text()), train_us, overruns)


def run_round(
    job: Job, variants: list[Variant], bursts: int, gb_s: float, seed: int, scratch: Path
) -> list[Outcome]:
    """Every round has new processes, since where their memory happens to lie affects them."""
    draw = random.Random(seed)
    cores = len(os.sched_getaffinity(0))
    drawn = [sorted(job.draw_burst(draw, cores)) for _ in range(bursts)]
    turns = schedule(drawn, len(variants), gb_s, draw)
    stems = [scratch / variant.name for variant in variants]
    with ExitStack() as stack:
        replays = {}
        for index in draw.sample(range(len(variants)), len(variants)):
            variant = variants[index]
            plain = "--plain-sockets" in variant.flags
            write_files(turns[index], 0 if plain else job.fault_every, stems[index])
            replay = stack.enter_context(start(variant, job.flags.split(), stems[index]))
            stack.callback(replay.kill)
            assert replay.stdout
            if replay.stdout.readline() != "ready\n":
                raise Failed(f"{variant.name} did not start")
            replays[variant.name] = replay
        cue = time.monotonic_ns() + 200_000_000
        for replay in replays.values():
            print(cue, file=replay.stdin, flush=True)
        for name, replay in replays.items():
            output, _ = replay.communicate()
            if replay.returncode != 0:
                raise Failed(f"{name} failed:\n{output}")
    return [read_outcome(*pair) for pair in zip(turns, stems, strict=True)]
