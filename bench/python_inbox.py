"""An Outbox beside raw puts with a release, from any number of processes into one.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_inbox.py

Both ends go through 256 MiB for each sender, and the receiver checks the ends of every piece.
"""

import argparse
import collections
import multiprocessing
import statistics
import time
from multiprocessing.connection import Connection

import numpy as np
import stile
from numpy.typing import NDArray

SLOTS, PIECES, PIECE_WORDS = 128, 32, 8192
BLOCK_BYTES = 8 * PIECES * PIECE_WORDS
COUNTER = SLOTS * BLOCK_BYTES
TIMEOUT_S = 60
Words = NDArray[np.uint64]


def stamps(block: Words) -> Words:
    return block.reshape(PIECES, PIECE_WORDS)[:, :: PIECE_WORDS - 1]


def check(block: Words, stamp: int) -> None:
    if (stamps(block) != stamp).any():
        raise SystemExit("a block is wrong")


def send(config: stile.Config, options: argparse.Namespace, pipe: Connection) -> None:
    ring = np.ones((SLOTS, BLOCK_BYTES // 8), np.uint64)
    with stile.Node(config) as node:
        address, handle = pipe.recv()
        peer, outbox = node.connect(address), stile.Outbox(node, address)
        while order := pipe.recv():
            way, first = order
            running: collections.deque[stile.Operation | stile.Delivery] = collections.deque()
            for number in range(options.blocks):
                if len(running) == options.depth:
                    running.popleft().wait()
                stamps(block := ring[number % SLOTS])[:] = first + number
                if way == "outbox":
                    running.append(outbox.send(block, id=first + number))
                    continue
                if number >= SLOTS and number % (SLOTS // 4) == 0:
                    pipe.recv()  # A quarter of the ring has been checked.
                peer.put(block, handle.at(number % SLOTS * BLOCK_BYTES))
                running.append(peer.add(handle.at(COUNTER), 1, release=True))
            for work in running:
                work.wait()


class Receiver:
    def __init__(self, node: stile.Node, pipes: list[Connection], blocks: int):
        self.pipes, self.blocks = pipes, blocks
        self.rings = [np.zeros(COUNTER // 8 + 1, np.uint64) + np.uint64(0) for _ in pipes]
        self.regions = [node.register(ring) for ring in self.rings]
        memory = np.ones(2 * COUNTER, np.uint8)
        self.inbox = stile.Inbox(node, 2 * SLOTS, BLOCK_BYTES, memory=memory)
        for pipe, region in zip(pipes, self.regions):
            pipe.send((node.address, region.handle))

    def blocks_per_second(self, way: str) -> float:
        first, counted = time.time_ns(), self.regions[0].counter(COUNTER)
        began = time.perf_counter()
        for pipe in self.pipes:
            pipe.send((way, first))
        self.take_blocks(first) if way == "outbox" else self.watch_counters(first, counted)
        return len(self.pipes) * self.blocks / (time.perf_counter() - began)

    def take_blocks(self, first: int) -> None:
        kept: collections.deque[stile.Block] = collections.deque(maxlen=SLOTS)
        counts: collections.Counter[stile.Address] = collections.Counter()
        for _ in range(len(self.pipes) * self.blocks):
            kept.append(block := self.inbox.receive(TIMEOUT_S))
            check(np.frombuffer(block.data, np.uint64), first + counts[block.sender])
            counts[block.sender] += 1

    def watch_counters(self, first: int, counted: int) -> None:
        for number in range(self.blocks):
            for pipe, ring, region in zip(self.pipes, self.rings, self.regions):
                region.wait_until(COUNTER, counted + number + 1, TIMEOUT_S)
                check(ring[:-1].reshape(SLOTS, -1)[number % SLOTS], first + number)
                if (number + 1) % (SLOTS // 4) == 0 and number + 1 + SLOTS * 3 // 4 < self.blocks:
                    pipe.send(True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--senders", type=int, default=1)
    parser.add_argument("--blocks", type=int, default=5000, help="from each sender, in each run")
    parser.add_argument("--depth", type=int, default=16, choices=range(1, SLOTS // 2), metavar="N")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    config = stile.Config(key=stile.ClusterKey.generate())
    context = multiprocessing.get_context("spawn")
    pipes, theirs = zip(*(context.Pipe() for _ in range(options.senders)))
    senders = [context.Process(target=send, args=(config, options, p), daemon=True) for p in theirs]
    for sender in senders:
        sender.start()
    rates: dict[str, list[float]] = {"release": [], "outbox": []}
    with stile.Node(config) as node:
        receiver = Receiver(node, list(pipes), options.blocks)
        for way in list(rates) * options.rounds:
            rates[way].append(receiver.blocks_per_second(way))
        for pipe, sender in zip(pipes, senders):
            pipe.send(None)
            sender.join()
    for way, runs in rates.items():
        print(f"{way:7} {statistics.median(runs):.0f} blocks/s ({min(runs):.0f}-{max(runs):.0f})")


if __name__ == "__main__":
    main()
