"""Slices of scattered pages beside whole pages of 64 KiB, pushed and pulled between two processes.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_slices.py

As between unequal tensor-parallel sizes, our pages are whole, and each is a part of every token of
one of the peer's.
"""

import argparse
import collections
import multiprocessing
import statistics
import time
import zlib
from multiprocessing.connection import Connection

import numpy as np
import stile
from python_transfers import POOL_BYTES, serve

REQUEST_BYTES, DEPTH = 16 << 20, 4


class Bench:
    def __init__(self, node: stile.Node, pipe: Connection, seconds: float):
        self.node, self.pipe, self.seconds, self.draw = node, pipe, seconds, np.random.default_rng()
        self.address, self.handle = pipe.recv()
        self.memory = np.ones(POOL_BYTES, np.uint8)
        self.memory[:] = np.frombuffer(self.draw.bytes(POOL_BYTES), np.uint8)

    def gigabytes_per_second(self, way: str, slice_bytes: int, tokens: int, parts: int) -> float:
        """Moves the whole pool again and again, and then compares the two ends."""
        size = slice_bytes * tokens
        ours, whole = stile.PagePool(self.memory, size), stile.PagePool(self.handle, size * parts)
        here = self.draw.permutation(len(ours)).reshape(parts, -1)
        there, each, requests = self.draw.permutation(len(whole)), REQUEST_BYTES // size, []
        for part in range(parts):
            theirs = whole.sliced(
                offset_bytes=part * slice_bytes,
                size_bytes=slice_bytes,
                stride_bytes=parts * slice_bytes,
                count=tokens,
            )
            for a, b in zip(here[part].reshape(-1, each), there.reshape(-1, each)):
                requests.append([(ours[a], theirs[b])])
        self.memory += 1
        running: collections.deque[stile.Transfer] = collections.deque()
        began, passes = time.perf_counter(), 0
        while time.perf_counter() - began < self.seconds or passes == 0:
            for request in requests:
                if len(running) == DEPTH:
                    running.popleft().wait()
                running.append(getattr(self.node, way)(self.address, request))
            passes += 1
        for transfer in running:
            transfer.wait()
        seconds = time.perf_counter() - began
        self.pipe.send(True)
        pages = self.memory.reshape(-1, tokens, slice_bytes)[here[:, np.argsort(there)]]
        if zlib.crc32(np.ascontiguousarray(pages.transpose(1, 2, 0, 3)).data) != self.pipe.recv():
            raise SystemExit("a slice is wrong")
        return passes * POOL_BYTES / seconds / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slice-bytes", type=int, default=256, help="a power of two")
    parser.add_argument("--tokens", type=int, nargs="+", default=[16, 64, 256], help="in a page")
    parser.add_argument("--parts", type=int, default=4, help="of a token at the peer: up to 16")
    parser.add_argument("--seconds", type=float, default=1, help="of each run")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    shapes = [(64 << 10, 1, 1)] + [(options.slice_bytes, n, options.parts) for n in options.tokens]
    config = stile.Config(key=stile.ClusterKey.generate())
    pipe, theirs = (context := multiprocessing.get_context("spawn")).Pipe()
    server = context.Process(target=serve, args=(config, theirs), daemon=True)
    server.start()
    rates = collections.defaultdict(list)
    with stile.Node(config) as node:
        bench = Bench(node, pipe, options.seconds)
        for way in ["push", "pull"] * options.rounds:
            for shape in shapes:
                name = f"{way} {shape[1]:3} x {shape[0]:5} bytes a page"
                rates[name].append(bench.gigabytes_per_second(way, *shape))
    pipe.send(False)
    server.join()
    for name, runs in rates.items():
        print(f"{name}: {statistics.median(runs):.2f} GB/s ({min(runs):.2f}-{max(runs):.2f})")


if __name__ == "__main__":
    main()
