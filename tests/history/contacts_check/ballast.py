"""Somebody else's traffic, which keeps a queue on this host's cards and never overflows it.

Usage: ballast.py PACKETS HOST...
"""

import contextlib
import socket
import sys
import time

PACKET_BYTES = 1400
# What the kernel charges a socket for such a packet, until it has left the queue.
CHARGE_BYTES = 2304
DISCARD_PORT = 9


def main() -> None:
    packets, *hosts = sys.argv[1:]
    sockets = {host: socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for host in hosts}
    for each in sockets.values():
        # The kernel doubles it.
        each.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, int(packets) * CHARGE_BYTES // 2)
    print("ready", flush=True)
    while True:
        for host, each in sockets.items():
            with contextlib.suppress(BlockingIOError):
                for _ in range(int(packets)):
                    each.sendto(bytes(PACKET_BYTES), (host, DISCARD_PORT))
        time.sleep(0.005)


if __name__ == "__main__":
    main()
