"""rank.py PORT BYTES [inbox]: a node on slow_host.py's far host. It prints its card and waits."""

import signal
import sys

import stile


def start_node(host: int, port: int = 0) -> stile.Node:
    lanes = [stile.Lane(f"10.78.{lane}.{host}:{port}", fallback=lane == 3) for lane in range(4)]
    return stile.Node(stile.Config(lanes=lanes))


if __name__ == "__main__":
    node = start_node(2, int(sys.argv[1]))
    region = node.register(bytearray(int(sys.argv[2])))
    inbox = stile.Inbox(node, slots=64, block_bytes=4096) if "inbox" in sys.argv else None
    print(node.address, region.handle, flush=True)
    while True:
        signal.pause()
