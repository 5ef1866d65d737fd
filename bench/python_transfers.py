"""Transfers and stile.nixl beside put_pages and get_pages: two processes, the same scattered pages.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_transfers.py
"""

import argparse
import collections
import multiprocessing
import os
import statistics
import tempfile
import time
import zlib
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import TypeAlias

import numpy as np
import stile
from numpy.typing import NDArray
from stile.nixl import nixl_agent, nixl_xfer_handle

POOL_BYTES = 256 << 20
Indices = NDArray[np.int64]


class NixlRequest:
    def __init__(self, agent: nixl_agent, handle: nixl_xfer_handle):
        self.agent, self.handle = agent, handle
        agent.transfer(handle)

    def wait(self) -> None:
        while self.agent.check_xfer_state(self.handle) == "PROC":  # NIXL can only be polled.
            os.sched_yield()
        self.agent.release_xfer_handle(self.handle)


Work: TypeAlias = stile.Operation | stile.Transfer | NixlRequest
Start = Callable[[Indices, Indices], Work]


def serve(config: stile.Config, pipe: Connection) -> None:
    with stile.Node(config) as node:
        offer(node, np.ones(POOL_BYTES, np.uint8), pipe)


def serve_with_nixl(pipe: Connection) -> None:
    memory = np.ones(POOL_BYTES, np.uint8)
    with nixl_agent("far") as agent:
        agent.register_memory([(memory.ctypes.data, POOL_BYTES, 0, "")], "DRAM")
        pipe.send((agent.get_agent_metadata(), memory.ctypes.data))
        offer(agent.node, memory, pipe)


def offer(node: stile.Node, memory: NDArray[np.uint8], pipe: Connection) -> None:
    pipe.send((node.address, node.register(memory).handle))
    while pipe.recv():
        pipe.send(zlib.crc32(memory.data))


class Bench:
    def __init__(self, agent: nixl_agent, pipe: Connection, options: argparse.Namespace):
        self.pipe, self.options, self.draw = pipe, options, np.random.default_rng()
        node, (metadata, far_base), (address, handle) = agent.node, pipe.recv(), pipe.recv()
        size, at, peer = options.page_bytes, handle.at(0), node.connect(address)
        memory = self.memory = np.frombuffer(bytearray(self.draw.bytes(POOL_BYTES)), np.uint8)
        ours, theirs = stile.PagePool(memory, size), stile.PagePool(handle, size)
        agent.register_memory([(memory.ctypes.data, POOL_BYTES, 0, "")], "DRAM")
        agent.add_remote_agent(metadata)
        offsets = range(0, POOL_BYTES, size)
        near, far = (
            agent.prep_xfer_dlist(name, [(base + each, size, 0) for each in offsets], "DRAM")
            for name, base in [("", memory.ctypes.data), ("far", far_base)]
        )

        def by_nixl(way: str) -> Start:
            return lambda a, b: NixlRequest(agent, agent.make_prepped_xfer(way, near, a, far, b))

        self.ways: dict[str, Start] = {
            "put_pages": lambda a, b: peer.put_pages(memory, at, a * size, b * size, size),
            "push": lambda a, b: node.push(address, [(ours[a], theirs[b])]),
            "WRITE": by_nixl("WRITE"),
            "get_pages": lambda a, b: peer.get_pages(memory, at, a * size, b * size, size),
            "pull": lambda a, b: node.pull(address, [(ours[a], theirs[b])]),
            "READ": by_nixl("READ"),
        }

    def gigabytes_per_second(self, start: Start) -> float:
        """Moves the whole pool again and again, and then compares the two ends."""
        count, each = POOL_BYTES // self.options.page_bytes, self.options.pages
        here, there = self.draw.permutation(count), self.draw.permutation(count)
        self.memory += 1
        running: collections.deque[Work] = collections.deque()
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
    with tempfile.TemporaryDirectory() as folder:
        os.environ["STILE_KEY_FILE"] = options.key or f"{folder}/key"
        stile.ClusterKey.generate().save(f"{folder}/key")
        compare(options)


def compare(options: argparse.Namespace) -> None:
    context = multiprocessing.get_context("spawn")
    pipe, theirs = context.Pipe()
    server = context.Process(target=serve_with_nixl, args=[theirs], daemon=True)
    server.start()
    with nixl_agent("near") as agent:
        bench = Bench(agent, pipe, options)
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
