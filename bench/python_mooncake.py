"""Mooncake senders that each write their own slices of one peer's pages, all at the same time.

    PYTHONPATH=build/python python3 bench/python_mooncake.py --senders 2 --slice-bytes 256

It prints the median time of a call. The slices are shuffled for each, and every byte is checked.
"""

import argparse
import multiprocessing
import os
import statistics
import tempfile
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

import numpy as np
import stile
from numpy.typing import NDArray
from stile.mooncake import TransferEngine

TIMEOUT_S = 120


def start(pool: NDArray[np.uint64]) -> TransferEngine:
    engine = TransferEngine()
    assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
    assert engine.register_memory(pool.ctypes.data, pool.nbytes) == 0
    return engine


def contents(options: argparse.Namespace, rank: int, call: int) -> NDArray[np.uint64]:
    words = options.slices * options.slice_bytes // 8
    return np.arange(words, dtype=np.uint64) + np.uint64((call * options.senders + rank) << 40)


def send(
    options: argparse.Namespace,
    rank: int,
    peer: tuple[str, int],
    barrier: Barrier,
    times: "Queue[float]",
) -> None:
    pool = contents(options, rank, 0)
    engine, size = start(pool), options.slice_bytes
    for call in range(options.calls + 1):
        pool[:] = contents(options, rank, call)
        order = np.random.default_rng().permutation(options.slices)
        local = (pool.ctypes.data + order * size).tolist()
        remote = (peer[1] + (order * options.senders + rank) * size).tolist()
        sizes = [size] * options.slices
        barrier.wait(TIMEOUT_S)
        began = time.perf_counter()
        assert engine.batch_transfer_sync_write(peer[0], local, remote, sizes) == 0
        times.put(time.perf_counter() - began)
        barrier.wait(TIMEOUT_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--senders", type=int, default=2)
    parser.add_argument("--slices", type=int, default=120_000, help="in each sender's call")
    parser.add_argument("--slice-bytes", type=int, default=256, help="a multiple of 8")
    parser.add_argument("--calls", type=int, default=10, help="after one that is not timed")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        stile.ClusterKey.generate().save(f"{folder}/key")
        with open(f"{folder}/stile.toml", "w") as settings:
            settings.write('key_file = "key"\n')
        os.environ["STILE_CONFIG"] = settings.name
        pool = np.ones((options.slices, options.senders, options.slice_bytes // 8), np.uint64)
        engine, context = start(pool), multiprocessing.get_context("spawn")
        peer = f"127.0.0.1:{engine.get_rpc_port()}", pool.ctypes.data
        barrier, times = context.Barrier(options.senders + 1), context.Queue()
        for rank in range(options.senders):
            context.Process(target=send, args=(options, rank, peer, barrier, times)).start()
        calls_s = []
        for call in range(options.calls + 1):
            barrier.wait(TIMEOUT_S)
            calls_s.append(max(times.get(timeout=TIMEOUT_S) for _ in range(options.senders)))
            barrier.wait(TIMEOUT_S)
            for rank in range(options.senders):
                assert np.array_equal(pool[:, rank].ravel(), contents(options, rank, call))

    median_s = statistics.median(calls_s[1:])
    print(f"median_ms={median_s * 1e3:.3f} gb_per_s={pool.nbytes / median_s / 1e9:.2f} wrong=0")


if __name__ == "__main__":
    main()
