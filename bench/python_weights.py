"""Weights from one seed to a fleet, beside direct reads of the seed. Every byte is checked.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_weights.py --receivers 1 64

Each node is a process. With --mbit above zero, which needs root, each also has a network namespace
whose links are shaped both ways. The namespaces have no names, and end with the run.
"""

import argparse
import contextlib
import ctypes
import multiprocessing
import os
import random
import resource
import signal
import subprocess
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import stile
from numpy.typing import NDArray

CLONE_NEWNET = 0x40000000
BUCKETS = 16  # Of direct reads.
Words = NDArray[np.uint64]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, nargs="+", default=[1, 64], help="up to 250")
    parser.add_argument("--via", nargs="+", default=["fetch"], choices=["fetch", "direct"])
    parser.add_argument("--mib", type=int, default=128)
    parser.add_argument("--tensors", type=int, default=300)
    parser.add_argument("--mbit", type=float, default=20, help="of a node's lanes together")
    parser.add_argument("--lanes", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--kill", type=int, default=0, help="so many receivers, at random times")
    parser.add_argument("--pause", type=int, default=0, help="stop so many until the rest finish")
    parser.add_argument("--slow", type=int, default=0, help="so many have a tenth of the rate")
    parser.add_argument("--slow-way", default="both", choices=["both", "in", "out"])
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def unshare_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise SystemExit(f"cannot make a namespace: {os.strerror(ctypes.get_errno())}")


def batch(tool: str, lines: list[str]) -> None:
    subprocess.run([tool, "-batch", "-"], input="\n".join(lines), text=True, check=True)


def host(node: int, lane: int) -> str:
    return f"10.202.{lane}.{node + 1}"


def mac(node: int, lane: int) -> str:
    return f"02:00:00:00:{lane:02x}:{node + 1:02x}"


def shaper(device: str, options: argparse.Namespace, is_slow: bool) -> str:
    kbit = round(1000 * options.mbit / options.lanes / (10 if is_slow else 1))
    burst, queue = max(kbit // 8, 10_000), max(kbit * 20 // 8, 128 << 10)  # 1 ms and 20 ms.
    return f"qdisc add dev {device} root tbf rate {kbit}kbit burst {burst} limit {queue}"


def join_network(node: int, nodes: int, is_slow: bool, options: argparse.Namespace) -> None:
    lines = ["link set lo up"]
    for lane in range(options.lanes):
        lines += [f"addr add {host(node, lane)}/24 dev lane{lane}", f"link set lane{lane} up"]
        # The kernel's table of learnt neighbours is too small for so many hosts on one machine.
        known = (f"{host(peer, lane)} lladdr {mac(peer, lane)}" for peer in range(nodes))
        lines += [f"neigh replace {each} dev lane{lane}" for each in known]
    batch("ip", lines)
    is_slow = is_slow and options.slow_way != "in"
    batch("tc", [shaper(f"lane{lane}", options, is_slow) for lane in range(options.lanes)])


def plug_in(node: int, pid: int, is_slow: bool, options: argparse.Namespace) -> None:
    is_slow = is_slow and options.slow_way != "out"
    for lane in range(options.lanes):
        port = f"port{node}l{lane}"
        peer = f"peer name lane{lane} address {mac(node, lane)} mtu 9000 netns {pid}"
        batch("ip", [f"link add {port} up mtu 9000 master bridge{lane} type veth {peer}"])
        batch("tc", [shaper(port, options, is_slow)])


def cut_up(memory: Words, count: int) -> dict[str, Words]:
    """Sizes are uneven: a few tensors have most of the bytes, as in a model."""
    weights = np.random.default_rng(0).lognormal(0, 2, count)
    ends = (np.cumsum(weights) / weights.sum() * len(memory)).astype(int)[:-1]
    return {f"layer.{index}": part for index, part in enumerate(np.split(memory, ends))}


def contents(version: int, words: int) -> Iterator[tuple[slice, Words]]:
    for start in range(0, words, 1 << 16):
        end = min(start + (1 << 16), words)
        yield slice(start, end), np.arange(start, end, dtype=np.uint64) + np.uint64(version << 40)


def read_directly(node: stile.Node, seed: str, handle: str, memory: Words) -> None:
    """As checkpoint-engine does between instances: bucket after bucket, all from the owner."""
    at, offset = stile.RegionHandle.parse(handle), 0
    for bucket in np.array_split(memory, BUCKETS):
        node.pull(seed, [(bucket, at.at(offset))], deadline=600).wait()
        offset += bucket.nbytes


def cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_utime + usage.ru_stime


def run_node(
    index: int,
    nodes: int,
    is_slow: bool,
    version: int,
    key: stile.ClusterKey,
    pipe: Connection,
    options: argparse.Namespace,
) -> None:
    config = stile.Config(key=key)
    if options.mbit:
        unshare_network()
        pipe.send(None)
        pipe.recv()
        join_network(index, nodes, is_slow, options)
        lanes = tuple(stile.Lane(f"{host(index, lane)}:7000") for lane in range(options.lanes))
        config = stile.Config(lanes=lanes, key=key)
    memory = np.ones(options.mib << 17, np.uint64)
    tensors = cut_up(memory, options.tensors)
    with stile.Node(config) as node:
        if index == 0:
            for part, words in contents(version, len(memory)):
                memory[part] = words
            node.offer("policy", tensors, version=version)
            pipe.send((str(node.address), str(node.register(memory, stile.Rights.READ).handle)))
        else:
            pipe.send(None)
            via, (seed, handle) = pipe.recv()
            began_cpu_s = cpu_s()
            if via == "fetch":
                node.fetch("policy", seed, into=tensors, version=version).wait()
            else:
                read_directly(node, seed, handle, memory)
            pipe.send((time.monotonic(), cpu_s() - began_cpu_s))
            pipe.recv()
            each = contents(version, len(memory))
            pipe.send(all(np.array_equal(memory[part], words) for part, words in each))
        pipe.recv()


def run_round(receivers: int, via: str, version: int, options: argparse.Namespace) -> None:
    draw = random.Random(f"{options.seed} {version}")
    counts = (options.kill, options.pause, options.slow) if receivers > 1 else (0, 0, 0)
    victims = draw.sample(range(1, receivers + 1), sum(counts))
    signals = dict(zip(victims, [signal.SIGKILL] * counts[0] + [signal.SIGSTOP] * counts[1]))
    slow = victims[len(signals) :]
    if options.mbit:
        unshare_network()
        with contextlib.suppress(FileNotFoundError):  # It would only cost CPU time.
            Path("/proc/sys/net/bridge/bridge-nf-call-iptables").write_text("0")
        batch("ip", [f"link add bridge{n} up mtu 9000 type bridge" for n in range(options.lanes)])
    key, pipes, pids = stile.ClusterKey.generate(), [], []
    with contextlib.ExitStack() as stack:
        for index in range(receivers + 1):
            ours, theirs = multiprocessing.Pipe()
            arguments = index, receivers + 1, index in slow, version, key, theirs, options
            process = multiprocessing.get_context("fork").Process(target=run_node, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            theirs.close()
            assert process.pid
            if options.mbit:
                ours.recv()
                plug_in(index, process.pid, index in slow, options)
                ours.send(None)
            pipes.append(ours)
            pids.append(process.pid)
        seed = [pipe.recv() for pipe in pipes][0]
        time.sleep(1.5 if options.mbit else 0)  # Until the kernel says that the links are up.
        began = time.monotonic()
        for pipe in pipes[1:]:
            pipe.send((via, seed))
        wire_s = options.mib * 8.39 / options.mbit if options.mbit else 0
        for at, victim in sorted((draw.uniform(0.05, 0.95) * wire_s, each) for each in signals):
            time.sleep(max(began + at - time.monotonic(), 0))
            os.kill(pids[victim], signals[victim])
        judged = [pipes[index] for index in range(1, receivers + 1) if index not in victims]
        ends, cpus = zip(*(pipe.recv() for pipe in judged))
        wrong = 0
        for pipe in judged:
            pipe.send(None)
            wrong += not pipe.recv()
    print(
        f"{via:6} receivers={receivers} first_s={min(ends) - began:.3f} "
        f"last_s={max(ends) - began:.3f} cpu_s_each={sum(cpus) / len(cpus):.3f} wrong={wrong}",
        flush=True,
    )
    if wrong:
        raise SystemExit(1)


def main() -> None:
    options = parse_arguments()
    for version in range(1, options.rounds + 1):
        for receivers in options.receivers:
            for via in options.via:
                run_round(receivers, via, version, options)


if __name__ == "__main__":
    main()
