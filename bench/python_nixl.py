"""How long NIXL's calls take on long lists, and how long each keeps Python's other threads out.

    PYTHONPATH=build/python python3 bench/python_nixl.py
"""

import os
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import stile
from stile.nixl import nixl_agent

LAYERS, BLOCKS, PAGE_BYTES, CHOSEN = 64, 8192, 1024, 1875
ROUNDS = 9


def measure(name: str, call: Callable[[], Any], between: Callable[[], None] = lambda: None) -> Any:
    """A watcher notes the most CPU time that the caller has had since the watcher last ran."""
    clock = time.pthread_getcpuclockid(threading.get_ident())
    times, holds = [], []

    def watch(stop: threading.Event) -> None:
        looks = [time.clock_gettime(clock)]
        while not stop.wait(0.0001):
            looks.append(time.clock_gettime(clock))
        holds.append(max(np.diff([*looks, time.clock_gettime(clock)])))

    for _ in range(ROUNDS):
        watcher = threading.Thread(target=watch, args=[stop := threading.Event()])
        watcher.start()
        began = time.perf_counter()
        result = call()
        times.append(time.perf_counter() - began)
        stop.set()
        watcher.join()
        between()
    figures = statistics.median(times), statistics.median(holds), max(holds)
    print(f"{name:32}" + "".join(f"{each * 1e3:12.2f}" for each in figures))
    return result


def main() -> None:
    sys.setswitchinterval(1)  # So that only a call which gives up the lock lets the watcher run.
    near, far = nixl_agent("near"), nixl_agent("far")
    draw = np.random.default_rng()
    source = draw.integers(1, 256, (LAYERS * BLOCKS, PAGE_BYTES), np.uint8)
    target = np.zeros_like(source)
    for agent, pool in ((near, source), (far, target)):
        layers = pool.reshape(LAYERS, -1)
        agent.register_memory([(each.ctypes.data, each.size, 0, "") for each in layers], "DRAM")
    near.add_remote_agent(far.get_agent_metadata())
    ours, theirs = (
        [(base + at, PAGE_BYTES, 0) for at in range(0, source.size, PAGE_BYTES)]
        for base in (source.ctypes.data, target.ctypes.data)
    )
    chosen = np.add.outer(np.arange(LAYERS) * BLOCKS, draw.permutation(BLOCKS)[:CHOSEN]).ravel()
    array, listed = np.array(ours), chosen.tolist()

    print(f"{len(ours)} descriptors, of which a transfer has {len(chosen)}")
    print(f"{'In milliseconds':32}{'takes':>12}{'holds':>12}{'at worst':>12}")
    descs = measure("get_xfer_descs, tuples", lambda: near.get_xfer_descs(ours, "DRAM"))
    measure("get_xfer_descs, array", lambda: near.get_xfer_descs(array, "DRAM"))
    data = measure("get_serialized_descs", lambda: near.get_serialized_descs(descs))
    measure("deserialize_descs", lambda: near.deserialize_descs(data))
    here = measure("prep_xfer_dlist", lambda: near.prep_xfer_dlist("", descs))
    there = near.prep_xfer_dlist("far", theirs, "DRAM")
    make = near.make_prepped_xfer
    measure("make_prepped_xfer, lists", lambda: make("WRITE", here, listed, there, listed))
    sides = here, chosen, there, chosen
    handle = measure("make_prepped_xfer, arrays", lambda: make("WRITE", *sides))

    def finish() -> None:
        while near.check_xfer_state(handle) == "PROC":
            time.sleep(0.001)

    measure("transfer", lambda: near.transfer(handle), finish)
    far.close()
    assert (target[chosen] == source[chosen]).all() and target.any(axis=1).sum() == len(chosen)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        stile.ClusterKey.generate().save(f"{folder}/key")
        os.environ.setdefault("STILE_KEY_FILE", f"{folder}/key")
        main()
