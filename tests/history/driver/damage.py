"""Flips bits in TCP's payload on the bridges, and has the kernel count them.

A packet that crosses only veth pairs has no checksum yet, and its receiver takes it on trust. So a
flip gets past TCP, as one in a card's or a switch's memory does. `rehearse` shows that it does.
"""

import json
import socket
import subprocess
import sys
from pathlib import Path

from .network import LANES, NODES, PORT, host, inside, run

TCP_HEADER_BYTES = 32  # With timestamps. A packet that has more options is left alone.
HEADERS_BYTES = 20 + TCP_HEADER_BYTES
SMALL_BYTES, LARGE_BYTES = 4096, 65535 - HEADERS_BYTES
PLACES = 128

_REQUEST, _ANSWER = f"tcp dport {PORT}", f"tcp sport {PORT}"
_WAY = "ip saddr . tcp sport . ip daddr . tcp dport"
_SETS = "hit", "reopened"
# What a packet is like, and from how many to how many bytes it carries.
PACKETS = {
    "small_requests": (_REQUEST, 1, SMALL_BYTES),
    "small_answers": (_ANSWER, 1, SMALL_BYTES),
    "large_requests": (_REQUEST, SMALL_BYTES + 1, LARGE_BYTES),
    "large_answers": (_ANSWER, SMALL_BYTES + 1, LARGE_BYTES),
}


def _flips(random, most_bytes):
    """Rules of which about one fires. Half aim near the start, where headers are."""
    for place in range(PLACES):
        offset = int(most_bytes ** random.random()) - 1
        offset = random.randrange(most_bytes) if place % 2 else offset
        byte = f"@th,{8 * (TCP_HEADER_BYTES + offset)},8"
        yield (
            f"ip length > {HEADERS_BYTES + offset} numgen random mod 16 0"
            f" {byte} set {byte} ^ {1 << random.randrange(8)}"
            f" update @hit {{ {_WAY} counter }} accept"
        )


def begin(random, paths, packets, per_second):
    """Damages at most so many packets a second of each kind, on (sender, receiver, lane) paths."""
    pairs = ", ".join(f"{host(a, lane)} . {host(b, lane)}" for a, b, lane in paths)
    chains, choices = [], []
    for name in packets:
        way, least, most = PACKETS[name]
        chains += [f"chain {name} {{", *_flips(random, most), "}"]
        choices.append(
            f"{way} tcp doff {TCP_HEADER_BYTES // 4}"
            f" ip length {HEADERS_BYTES + least}-{HEADERS_BYTES + most}"
            f" ip saddr . ip daddr {{ {pairs} }} numgen random mod 3 0"
            f" limit rate {per_second}/second burst 2 packets jump {name}"
        )
    connection = "ipv4_addr . inet_service . ipv4_addr . inet_service"
    sets = [f"set {name} {{ type {connection}; flags dynamic; size 65535; }}" for name in _SETS]
    # A port can be drawn again within an episode, and that is another connection.
    choices.insert(0, f"tcp flags & syn == syn {_WAY} @hit update @reopened {{ {_WAY} counter }}")
    # After the faults that drop, so that what is counted here is delivered.
    hook = ["chain choose { type filter hook forward priority 1;", *choices, "}"]
    run("nft", "-f", "-", script="\n".join(["table bridge damage {", *sets, *chains, *hook, "}"]))


def end():
    """For each connection and way that was hit: the node that received the flips, and how many."""
    run("nft", "flush chain bridge damage choose")
    hit, reopened = map(_packets_in, _SETS)
    run("nft", "delete table bridge damage")
    receivers = {host(node, lane): node for node in NODES for lane in LANES}
    hits = []
    for way, flips in hit.items():
        later = min(flips - 1, reopened.get(way, 0))
        hits += [[receivers[way[2]], flips - later]] + [[receivers[way[2]], 1]] * later
    return hits


def _packets_in(name):
    listing = json.loads(run("nft", "-j", f"list set bridge damage {name}"))["nftables"][1]["set"]
    elements = (each["elem"] for each in listing.get("elem", []))
    return {tuple(each["val"]["concat"]): each["counter"]["packets"] for each in elements}


def rehearse(random):
    """Damages zeros sent over plain TCP. Returns the flips counted, and the ones received.

    It needs the nodes' port, so it comes before they start.
    """
    for _ in range(5):
        counted, received, retransmitted = _rehearse_once(random)
        # TCP drops a duplicate, and with it a flip that has been counted.
        if not received < counted <= received + retransmitted:
            break
    return counted, received


def _rehearse_once(random):
    begin(random, [(0, 1, 0), (1, 0, 0)], PACKETS, 1000)
    program = [sys.executable, "-B", "-m", __name__]
    here = {"cwd": Path(__file__).parents[1], "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*inside(1), *program, "listen"], **here) as listener:
        listener.stdout.readline()
        said = subprocess.run([*inside(0), *program, "dial"], check=True, **here).stdout
        counts = [int(word) for word in (said + listener.stdout.read()).split()]
    return sum(flips for _, flips in end()), sum(counts[::2]), sum(counts[1::2])


def _exchange_zeros(connection):
    """Takes turns, so that packets come in both sizes. Counts ones, and retransmissions."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    ones = 0
    with connection, connection.makefile("rb") as reader:
        for size in (100, 10_000) * 200:
            connection.sendall(bytes(size))
            ones += int.from_bytes(reader.read(size), "big").bit_count()
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
    return ones, int.from_bytes(info[100:], sys.byteorder)  # tcpi_total_retrans


if __name__ == "__main__":
    socket.setdefaulttimeout(20)
    if sys.argv[1] == "listen":
        with socket.create_server((host(1, 0), PORT)) as server:
            print("listening", flush=True)
            print(*_exchange_zeros(server.accept()[0]))
    else:
        print(*_exchange_zeros(socket.create_connection((host(1, 0), PORT))))
