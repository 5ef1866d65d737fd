"""Blocks from one Outbox, through an agent's inbox, to an attached program that checks their ends.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_agent_inbox.py build/stile

STILE_MOVERS=0 sends them by the lanes.
"""

import argparse
import collections
import multiprocessing
import subprocess
import tempfile
import time

import numpy as np
import stile

RING, TIMEOUT_S = 128, 60


def send(address: str, key_file: str, options: argparse.Namespace) -> None:
    ring = np.ones((RING, options.kib << 7), np.uint64)
    with stile.Node(stile.Config(key=stile.ClusterKey.load(key_file))) as node:
        outbox = stile.Outbox(node, address)
        running: collections.deque[stile.Delivery] = collections.deque()
        for number in range(RING + options.blocks):
            if len(running) == options.depth:
                running.popleft().wait()
            ring[number % RING, [0, -1]] = number
            running.append(outbox.send(ring[number % RING]))
        outbox.flush()


def take(inbox: stile.Inbox, numbers: range) -> None:
    for number in numbers:
        with inbox.receive(TIMEOUT_S) as block:
            if not block.data[:8] == block.data[-8:] == number.to_bytes(8, "little"):
                raise SystemExit("a block is wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stile", help="the command that runs the agent")
    parser.add_argument("--blocks", type=int, default=5000)
    parser.add_argument("--kib", type=int, default=2048, help="of each block, up to 2048")
    parser.add_argument("--depth", type=int, default=16, choices=range(1, RING), metavar="N")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        subprocess.run([options.stile, "keygen", f"{folder}/key"], check=True, capture_output=True)
        flags = "--key-file key --region-file region --control-socket control --inbox inbox"
        command = [options.stile, "agent", *flags.split(), "--log-level", "off"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as agent:
            try:
                assert agent.stdout
                address = agent.stdout.readline().strip().partition("=")[2]
                sender = multiprocessing.get_context("spawn").Process(
                    target=send, args=(address, f"{folder}/key", options), daemon=True
                )
                sender.start()
                with stile.Inbox.attach(f"{folder}/inbox") as inbox:
                    take(inbox, range(RING))  # Until every page has been touched.
                    began = time.perf_counter()
                    take(inbox, range(RING, RING + options.blocks))
                    print(f"{options.blocks / (time.perf_counter() - began):.0f} blocks/s")
                sender.join()
            finally:
                agent.terminate()


if __name__ == "__main__":
    main()
