"""Times the calls of a Mooncake engine against a peer in another process, on loopback.

    PYTHONPATH=build/python python3 bench/python_mooncake_calls.py

With `--module mooncake.engine` it times Mooncake's own. Pages are scattered at both ends, Stile has
a cluster key, and each case's bytes are checked.
"""

import argparse
import importlib
import itertools
import multiprocessing
import os
import secrets
import statistics
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

KIB, MIB = 1 << 10, 1 << 20
POOL_BYTES = 128 * MIB


class Case(NamedTuple):
    call: str
    pages: int
    page_bytes: int
    threads: int = 1


CASES = [
    Case("sync_write", 1, 4 * KIB),
    Case("sync_read", 1, 4 * KIB),
    Case("async_write", 1, 4 * KIB),
    Case("sync_write", 1024, 4 * KIB),
    Case("sync_read", 1024, 4 * KIB),
    Case("sync_write", 512, 16 * KIB),
    Case("sync_write", 256, 64 * KIB),
    Case("sync_read", 256, 64 * KIB),
    Case("sync_write", 1, 2 * MIB),
    Case("sync_write", 1, 64 * MIB),
    Case("sync_read", 1, 64 * MIB),
    Case("sync_write", 1, 4 * KIB, threads=16),
    Case("sync_write", 32, 64 * KIB, threads=16),
]


def start(module: str) -> tuple[Any, NDArray[np.uint8]]:
    engine, pool = importlib.import_module(module).TransferEngine(), np.ones(POOL_BYTES, np.uint8)
    assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
    assert engine.register_memory(pool.ctypes.data, pool.nbytes) == 0
    return engine, pool


def refill(pool: NDArray[np.uint8]) -> None:
    pool.view(np.uint64)[:] = np.arange(POOL_BYTES // 8, dtype=np.uint64) + secrets.randbits(63)


def checksum(pool: NDArray[np.uint8], offsets: list[int], size: int) -> list[int]:
    return [zlib.crc32(pool[at : at + size].data) for at in offsets]


def serve(module: str, pipe: Connection) -> None:
    engine, pool = start(module)
    pipe.send((f"127.0.0.1:{engine.get_rpc_port()}", pool.ctypes.data))
    while request := pipe.recv():
        if request == "refill":
            refill(pool)
            request = [], 0
        pipe.send(checksum(pool, *request))


def repeat(engine: Any, call: str, batch: tuple[Any, ...], seconds: float) -> list[float]:
    method, times = getattr(engine, f"batch_transfer_{call}"), [time.perf_counter()]
    while times[-1] - times[0] < seconds:
        result = method(*batch)
        assert (engine.get_batch_transfer_status([result]) if "async" in call else result) == 0
        times.append(time.perf_counter())
    return [end - began for began, end in itertools.pairwise(times)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--module", default="stile.mooncake")
    parser.add_argument("--seconds", type=float, default=1, help="for each case")
    options = parser.parse_args()

    with tempfile.NamedTemporaryFile("w") as key:
        print(secrets.token_hex(32), file=key, flush=True)
        os.environ["STILE_KEY_FILE"] = key.name
        context = multiprocessing.get_context("spawn")
        pipe, theirs = context.Pipe()
        context.Process(target=serve, args=(options.module, theirs), daemon=True).start()
        (engine, pool), (peer, base) = start(options.module), pipe.recv()
        for call, pages, size, threads in CASES:
            pipe.send("refill")
            refill(pool)
            pipe.recv()
            order = np.random.default_rng().permutation
            here, there = (order(POOL_BYTES // size)[: threads * pages] * size for _ in range(2))
            batches = [
                (peer, (pool.ctypes.data + ours).tolist(), (base + its).tolist(), [size] * pages)
                for ours, its in zip(np.split(here, threads), np.split(there, threads), strict=True)
            ]
            with ThreadPoolExecutor(threads) as workers:
                for seconds in (options.seconds / 5, options.seconds):  # The first warms up.
                    runs = [workers.submit(repeat, engine, call, it, seconds) for it in batches]
                    times = [run.result() for run in runs]
            pipe.send((there.tolist(), size))
            assert checksum(pool, here.tolist(), size) == pipe.recv()
            rate = sum(len(each) / sum(each) for each in times)
            median_us = statistics.median(it for each in times for it in each) * 1e6
            print(
                f"case={call}:{threads}x{pages}x{size // KIB}K median_us={median_us:.1f} "
                f"calls_per_s={rate:.1f} gb_per_s={rate * pages * size / 1e9:.3f} wrong=0"
            )
        pipe.send(None)


if __name__ == "__main__":
    main()
