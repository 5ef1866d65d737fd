"""Transfers beside put_pages and get_pages, between two processes, with the same scattered pages.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_transfers.py
"""

import argparse
import collections
import multiprocessing
import statistics
import time
import zlib
from collections.abc import Callable
from multiprocessing.connection import Connection

import numpy as np
import stile
from numpy.typing import NDArray

POOL_BYTES = 256 << 20
Indices = NDArray[np.int64]
Start = Callable[[Indices, Indices], stile.Operation | stile.Transfer]


def serve(config: stile.Config, pipe: Connection) -> None:
    memory = np.ones(POOL_BYTES, np.uint8)
    with stile.Node(config) as node:
        pipe.send((node.address, node.register(memory).handle))
        while pipe.recv():
            pipe.send(zlib.crc32(memory.data))


class Bench:
    def __init__(self, node: stile.Node, pipe: Connection, options: argparse.Namespace):
        self.pipe, self.options, self.draw = pipe, options, np.random.default_rng()
        address, handle = pipe.recv()
        size, at, peer = options.page_bytes, handle.at(0), node.connect(address)
        memory = self.memory = np.frombuffer(bytearray(self.draw.bytes(POOL_BYTES)), np.uint8)
        ours, theirs = stile.PagePool(memory, size), stile.PagePool(handle, size)
        self.ways: dict[str, Start] = {
            "put_pages": lambda a, b: peer.put_pages(memory, at, *offsets(a, b), size),
            "push": lambda a, b: node.push(address, [(ours[a], theirs[b])]),
            "get_pages": lambda a, b: peer.get_pages(memory, at, *offsets(a, b), size),
            "pull": lambda a, b: node.pull(address, [(ours[a], theirs[b])]),
        }

        def offsets(here: Indices, there: Indices) -> tuple[list[int], list[int]]:
            return (here * size).tolist(), (there * size).tolist()

    def gigabytes_per_second(self, start: Start) -> float:
        """Moves the whole pool again and again, and then compares the two ends."""
        count, each = POOL_BYTES // self.options.page_bytes, self.options.pages
        here, there = self.draw.permutation(count), self.draw.permutation(count)
        self.memory += 1
        running: collections.deque[stile.Operation | stile.Transfer] = collections.deque()
        began, passes = time.perf_counter(), 0
        while time.perf_counter() - began < self.options.seconds or passes == 0:
            for request in zip(here.reshape(-1, each), there.reshape(-1, each)):
                if len(running) == self.options.depth:
                    running.popleft().wait()
                running.append(start(*request))
            passes += 1
        for work in running:
            work.wait()
        seconds = time.perf_counter() - began
        self.pipe.send(True)
        expected = self.memory.reshape(count, -1)[here[np.argsort(there)]]
        if zlib.crc32(expected.data) != self.pipe.recv():
            raise SystemExit("a page is wrong")
        return passes * POOL_BYTES / seconds / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--page-bytes", type=int, default=64 << 10, help="a power of two")
    parser.add_argument("--pages", type=int, default=512, help="in a request: a power of two")
    parser.add_argument("--depth", type=int, default=4, help="requests at once")
    parser.add_argument("--seconds", type=float, default=1, help="of each run")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--key", metavar="FILE", help="the cluster key (default: a new one)")
    options = parser.parse_args()
    key = stile.ClusterKey.load(options.key) if options.key else stile.ClusterKey.generate()
    config = stile.Config(key=key)
    context = multiprocessing.get_context("spawn")
    pipe, theirs = context.Pipe()
    server = context.Process(target=serve, args=(config, theirs), daemon=True)
    server.start()
    with stile.Node(config) as node:
        bench = Bench(node, pipe, options)
        rates: dict[str, list[float]] = {name: [] for name in bench.ways}
        for _ in range(options.rounds):
            for name, start in bench.ways.items():
                rates[name].append(bench.gigabytes_per_second(start))
    pipe.send(False)
    server.join()
    for name, runs in rates.items():
        print(f"{name:9} {statistics.median(runs):.2f} GB/s ({min(runs):.2f}-{max(runs):.2f})")


if __name__ == "__main__":
    main()
