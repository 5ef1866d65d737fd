"""Starts the nodes, deals the faults, and writes down every request with its answer.

Faults are dealt by progress, and no rule is about time, so a slow machine changes no verdict.
"""

import ctypes
import json
import os
import random
import signal
import subprocess
import sys
import time
from typing import IO, Any

from driver.network import CLONE_NEWNET, Unavailable, run

from . import rules

TRAINER, OTHER_TRAINER, WORKERS = 0, 1, list(range(2, 10))
# These share a host, and a range of ports with little to spare.
RANKS, RANKS_HOST, RANKS_PORTS = list(range(10, 14)), "127.0.2.1", "7100-7108"
MOST_EXTRA_ROUNDS = 5


def isolate() -> None:
    """A loopback of its own, which is slow enough for a fetch to be caught half done."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise Unavailable(f"cannot make a namespace: {os.strerror(ctypes.get_errno())}")
    try:
        run(*"ip link set lo up".split())
        run(*"tc qdisc add dev lo root tbf rate 400mbit burst 256k limit 8m".split())
    except (OSError, subprocess.CalledProcessError) as error:
        raise Unavailable(f"cannot shape a link: {error}") from error


class Fleet:
    def __init__(self, file: IO[str], seed: int):
        self.file, self.draw = file, random.Random(seed)
        self.history: list[rules.Event] = []
        self.processes: dict[int, subprocess.Popen[str]] = {}
        self.addresses: dict[int, str] = {}
        self.version = 0

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def note(self, node: int, verb: str, **fields: Any) -> rules.Event:
        self.history.append(event := {"node": node, "verb": verb, "at": time.monotonic(), **fields})
        print(json.dumps(event), file=self.file, flush=True)
        return event

    def ask(self, node: int, verb: str, **arguments: Any) -> rules.Event:
        process = self.processes[node]
        assert process.stdin and process.stdout
        try:
            print(json.dumps([verb, arguments]), file=process.stdin, flush=True)
            answer: rules.Event = json.loads(process.stdout.readline())
        except (BrokenPipeError, json.JSONDecodeError) as error:
            raise AssertionError(f"node {node} has ended, with status {process.wait()}") from error
        return answer if verb == "progress" else self.note(node, verb, **arguments, **answer)

    def start(self, *nodes: int) -> None:
        """A node comes back at its old address, but for a rank. Some read each other's memory."""
        for node in nodes:
            movers = "movers" if node in WORKERS[::3] else "lanes"
            own = [RANKS_HOST, movers, RANKS_PORTS]
            own = own if node in RANKS else [f"127.0.1.{node + 1}", movers]
            command = [sys.executable, "-Bm", "weights_check.client", *own]
            pipe = subprocess.PIPE
            self.processes[node] = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        for node in nodes:
            address = self.ask(node, "hello")["address"]
            self.addresses.setdefault(node, address)

    def kill(self, node: int, share: float = 1) -> None:
        self.processes[node].kill()
        self.processes.pop(node).wait()
        self.note(node, "kill", share=share)

    def offer(self, node: int, *, again: bool = False) -> None:
        self.version += not again
        self.ask(node, "offer", version=self.version, contents=self.draw.getrandbits(32))

    def fetch(self, nodes: list[int], *seeds: int, **more: Any) -> None:
        for node in nodes:
            addresses = [self.addresses[seed] for seed in seeds]
            self.ask(node, "fetch", version=self.version, seeds=addresses, **more)

    def share_after(self, node: int, least: float) -> float:
        deadline = time.monotonic() + 120
        while (share := float(self.ask(node, "progress")["share"])) < least:
            assert time.monotonic() < deadline, f"node {node} has stopped at {share}"
            time.sleep(0.002)
        return share

    def wait(self, nodes: list[int]) -> None:
        for node in nodes:
            self.ask(node, "wait")

    def begin(self) -> list[int]:
        """Gives the workers in a random order."""
        self.offer(TRAINER)
        self.fetch(self.draw.sample(WORKERS, len(WORKERS)), TRAINER)
        return self.draw.sample(WORKERS, len(WORKERS))

    def kill_relays(self) -> None:
        workers = self.begin()
        for victim, least in zip(workers, (0.1, 0.3, 0.5)):
            self.kill(victim, self.share_after(victim, least))
        self.start(*workers[:3])
        self.fetch(workers[:3], TRAINER)
        self.wait(workers)

    def pause_relays(self) -> None:
        """The others must finish while they are stopped."""
        workers = self.begin()
        for victim, least in zip(workers, (0.1, 0.4)):
            self.note(victim, "pause", share=self.share_after(victim, least))
            self.processes[victim].send_signal(signal.SIGSTOP)
        self.wait(workers[2:])
        for victim in workers[:2]:
            self.processes[victim].send_signal(signal.SIGCONT)
        self.wait(workers[:2])

    def kill_the_seed(self) -> None:
        """Only one worker has every byte, and the stragglers were told only of the seed."""
        self.offer(TRAINER)
        first, late, *stragglers = self.draw.sample(WORKERS, len(WORKERS))
        self.fetch([first], TRAINER)
        self.share_after(first, 0.01)
        self.fetch(stragglers, TRAINER)
        shares = [self.share_after(node, 0.1) for node in stragglers]
        for node in stragglers:
            self.processes[node].send_signal(signal.SIGSTOP)
        self.wait([first])
        self.kill(TRAINER, max(shares))
        for node in stragglers:
            self.processes[node].send_signal(signal.SIGCONT)
        self.fetch([late], TRAINER, stragglers[0])
        self.wait([late, *stragglers])
        self.start(TRAINER)

    def overtake_with_the_next_version(self) -> None:
        workers = self.begin()
        self.offer(OTHER_TRAINER)
        for node, least in zip(workers, (0.1, 0.3, 0.5)):
            self.note(node, "overtake", share=self.share_after(node, least))
            self.fetch([node], OTHER_TRAINER)
        self.wait(workers)

    def restart_the_seed_with_other_bytes(self) -> None:
        workers = self.begin()
        self.kill(TRAINER, self.share_after(workers[0], 0.2))
        self.start(TRAINER)
        self.offer(TRAINER, again=True)
        self.wait(workers)

    def abandon_and_refuse(self) -> None:
        workers = self.begin()
        self.ask(workers[0], "abandon")
        self.fetch(workers[:1], TRAINER, doom="unlike")
        for node, least in zip(workers[1:], (0.1, 0.3, 0.5)):
            self.share_after(node, least)
            self.ask(node, "abandon")
        self.wait(workers[:1] + workers[4:])

    def repeat_the_number(self) -> None:
        """Most stay on the first offer, and ask those who have left it for the second."""
        self.offer(TRAINER)
        holder, torn, *line = self.draw.sample(WORKERS, len(WORKERS))
        self.fetch([holder], TRAINER)
        self.wait([holder])
        self.kill(TRAINER)
        self.fetch(line, holder)
        for node in line[:3]:
            self.note(node, "repeat", share=self.share_after(node, 0.1))
            self.fetch([node], TRAINER)
        self.start(TRAINER)
        self.offer(TRAINER, again=True)
        self.fetch([torn], TRAINER, holder, doom="disagreement")
        self.wait([torn, *line])

    def restart_ranks_in_a_shared_range(self) -> None:
        """Each has its own shard, under one name and number."""
        for is_restart in (False, True):
            self.start(*self.draw.sample(RANKS, len(RANKS)))
            for rank in RANKS:
                self.offer(rank, again=rank != RANKS[0])
            for worker, rank in zip(WORKERS, RANKS if is_restart else []):
                self.fetch([worker], rank, doom="stale")
                self.addresses[rank] = self.ask(rank, "hello")["address"]
            self.wait(WORKERS[: len(RANKS)] if is_restart else [])
            for worker, rank in zip(WORKERS, RANKS):
                self.fetch([worker], rank)
            self.wait(WORKERS[: len(RANKS)])
            for rank in RANKS:
                self.kill(rank)
        for rank in RANKS:
            del self.addresses[rank]

    def change_a_relays_tensors(self) -> None:
        self.offer(TRAINER)
        first, *others = self.draw.sample(WORKERS, len(WORKERS))
        self.fetch([first], TRAINER)
        self.wait([first])
        self.ask(first, "change")
        self.fetch(others, first, TRAINER)
        self.wait(others)

    def play_round(self) -> None:
        for episode in (
            self.kill_relays,
            self.pause_relays,
            self.kill_the_seed,
            self.overtake_with_the_next_version,
            self.restart_the_seed_with_other_bytes,
            self.abandon_and_refuse,
            self.repeat_the_number,
            self.restart_ranks_in_a_shared_range,
            self.change_a_relays_tensors,
        ):
            episode()
            for node in WORKERS:
                self.ask(node, "audit")

    def play(self, rounds: int) -> None:
        """It goes on for as long as some kind of fault has always come too late."""
        self.start(TRAINER, OTHER_TRAINER, *WORKERS)
        for played in range(rounds + MOST_EXTRA_ROUNDS):
            if played < rounds or not all(rules.exercised(self.history).values()):
                self.play_round()
