#!/usr/bin/python3
"""Runs four Python nodes under load and real faults, keeps their history, and judges it."""

import argparse
import itertools
import os
import shutil
import sys
import time
from pathlib import Path

import checker
from checker.verdict import SKIPPED
from driver.cluster import Cluster
from driver.episodes import MORTAL, Episodes
from driver.network import NODES, Network, Unavailable
from python_check import verdict
from run import FULL_LOAD_CORES


class PythonEpisodes(Episodes):
    def deck(self):
        """One death outlasts the four seconds that the engine may take to report it."""
        return [*super().deck(), lambda: self._kill("very_long_death", 10_000), *[self._exit] * 3]

    def _exit(self):
        victim, before = self._random.choice(MORTAL), time.monotonic_ns()
        self._cluster.dismiss(victim)
        self._cluster.start(victim)
        self._cluster.await_work(victim)
        self._note("exit", victim, [], [before, time.monotonic_ns()])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", type=Path, help="the folder that holds the package stile")
    parser.add_argument("directory", type=Path, help="where the history goes, replacing any other")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="go on dealing faults this long")
    parser.add_argument("--judge", action="store_true", help="only judge the history that is there")
    parser.add_argument(
        "--control", action="store_true", help="careless clients: passes if they are caught"
    )
    return parser.parse_args()


def play(options, network, cluster):
    episodes = PythonEpisodes(network, cluster, options.seed)
    end = time.monotonic() + options.seconds
    deck = [episodes.flap] * 16 if options.control else episodes.deck()
    more = itertools.chain.from_iterable(iter(episodes.deck, None))
    for episode in itertools.chain(
        deck, itertools.takewhile(lambda _: time.monotonic() < end, more)
    ):
        episodes.flap()
        if not cluster.all_alive():
            return
        cluster.measure()
        episode()
    episodes.flap()


def record(options):
    scratch = options.directory / "scratch"
    scratch.mkdir(parents=True, exist_ok=True)
    for pattern in ("driver.jsonl", "life-*.jsonl", "life-*.stderr"):
        for file in options.directory.glob(pattern):
            file.unlink()
    network = Network(scratch)
    print(f"Seed {options.seed}; the history goes to {options.directory}", flush=True)

    os.environ["PYTHONPATH"] = f"{options.modules.resolve()}:{Path(__file__).resolve().parent}"
    cores = len(os.sched_getaffinity(0))
    slowdown = max(1, FULL_LOAD_CORES / cores)
    print(f"On {cores} cores, with a slowdown of {slowdown:g}", flush=True)
    shortage = (options.modules / "../libstile-shortage.so").resolve(strict=True)
    command = ["env", f"LD_PRELOAD={shortage}", sys.executable, "-B", "-m", "python_check.client"]
    command += [f"--seed={options.seed}"]
    command += [f"--slowdown={slowdown}"] + ["--control"] * options.control
    cluster = Cluster(command, scratch)
    try:
        for node in NODES:
            cluster.start(node)
        for node in NODES:
            cluster.await_work(node)
        play(options, network, cluster)
    finally:
        cluster.finish()
        for file in itertools.chain(scratch.glob("*.jsonl"), scratch.glob("*.stderr")):
            shutil.move(file, options.directory)


def main():
    options = parse_arguments()
    try:
        if not options.judge:
            record(options)
    except Unavailable as why:
        print(f"Skipped: {why}. This check needs root, iproute2 and nftables.")
        return SKIPPED
    history = checker.load(options.directory)
    return verdict.report_control(history) if options.control else verdict.report(history)


if __name__ == "__main__":
    sys.exit(main())
