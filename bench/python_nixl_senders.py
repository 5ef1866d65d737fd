"""Times NIXL's transfers from several processes to one, with a key, and checks their pages.

    PYTHONPATH=build/python python3 bench/python_nixl_senders.py --senders 2 --page-bytes 1024
"""

import argparse
import multiprocessing
import os
import statistics
import tempfile
import time
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
import stile
from stile.nixl import nixl_agent

POOL_BYTES = 32 << 20
SELECTIONS = 16


def register(agent: nixl_agent, pool: np.ndarray[Any, Any]) -> int:
    agent.register_memory([(pool.ctypes.data, pool.nbytes, 0, "")], "DRAM")
    return int(pool.ctypes.data)


def send(options: argparse.Namespace, number: int, pipe: Connection) -> None:
    count, page_bytes = POOL_BYTES // options.page_bytes, options.page_bytes
    agent, pool = nixl_agent(f"sender {number}"), np.zeros((count, page_bytes), np.uint8)
    pool[:] = 0 if options.op == "READ" else pattern(count)
    metadata, base = pipe.recv()
    owners = ("", register(agent, pool)), (agent.add_remote_agent(metadata), base)
    here, there = (
        agent.prep_xfer_dlist(name, np.array([[at, page_bytes, 0, page_bytes, count]]), "DRAM")
        for name, at in owners
    )
    draw = np.random.default_rng(0 if options.same else number)
    chosen = [draw.permutation(count)[: options.pages] for _ in range(SELECTIONS)]
    handles = [agent.make_prepped_xfer(options.op, here, it, there, it, b"done") for it in chosen]
    pipe.send("ready")
    pipe.recv()
    times: list[float] = []
    began, cpu_s = time.perf_counter(), time.process_time()
    while len(times) < SELECTIONS or time.perf_counter() - began < options.seconds:
        posted = time.perf_counter()
        agent.transfer(handle := handles[len(times) % SELECTIONS])
        while agent.check_xfer_state(handle) == "PROC":
            time.sleep((time.perf_counter() - posted) / 50)
        times.append(time.perf_counter() - posted)
    figures = times, time.perf_counter() - began, time.process_time() - cpu_s
    moved = np.unique(chosen)
    pipe.send((*figures, moved, int((pool[moved] != pattern(count)[moved]).sum())))


def pattern(count: int) -> np.ndarray[Any, Any]:
    return (np.arange(count) % 255 + 1).astype(np.uint8)[:, None]


def main(options: argparse.Namespace) -> None:
    context, pipes = multiprocessing.get_context("spawn"), []
    for number in range(options.senders):
        ours, theirs = context.Pipe()
        context.Process(target=send, args=(options, number, theirs), daemon=True).start()
        pipes.append(ours)
    count = POOL_BYTES // options.page_bytes
    agent = nixl_agent("receiver")
    pools = np.zeros((len(pipes), count, options.page_bytes), np.uint8)
    pools[:] = pattern(count) if options.op == "READ" else 0
    register(agent, pools)
    places = [pools[0 if options.same else number] for number in range(len(pipes))]
    for pipe, pool in zip(pipes, places):
        pipe.send((agent.get_agent_metadata(), pool.ctypes.data))
    for pipe in pipes:
        pipe.recv()
    cpu_s = time.process_time()
    for pipe in pipes:
        pipe.send("go")
    while not all(pipe.poll(0.02) for pipe in pipes):
        agent.get_new_notifs()
    cpu_s = time.process_time() - cpu_s
    times, rate, wrong = [], 0.0, 0
    for pipe, pool in zip(pipes, places):
        its_times, seconds, its_cpu_s, moved, its_wrong = pipe.recv()
        times += its_times
        rate += len(its_times) * options.pages * options.page_bytes / seconds
        cpu_s += its_cpu_s
        wrong += its_wrong + int((pool[moved] != pattern(count)[moved]).sum())
    median_us, cpu_us = 1e6 * statistics.median(times), 1e6 * cpu_s / len(times)
    print(f"median_us={median_us:.0f} cpu_us={cpu_us:.0f} mb_s={rate / 1e6:.0f} wrong={wrong}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--op", choices=("WRITE", "READ"), default="WRITE")
    parser.add_argument("--senders", type=int, default=1)
    parser.add_argument("--pages", type=int, default=32)
    parser.add_argument("--page-bytes", type=int, default=64 << 10)
    parser.add_argument("--same", action="store_true", help="all senders use the same pages")
    parser.add_argument("--seconds", type=float, default=1)
    with tempfile.TemporaryDirectory() as folder:
        stile.ClusterKey.generate().save(f"{folder}/key")
        os.environ.setdefault("STILE_KEY_FILE", f"{folder}/key")
        main(parser.parse_args())
