"""A node. It serves a counter, and adds to those of any peers, by old endpoints and new.

Usage: client.py ADDRESS [PEER_ADDRESS HANDLE]...
It prints records, one a line, and ends when its input does.
"""

import asyncio
import contextlib
import itertools
import json
import select
import socket
import struct
import sys
import time

import stile

KEY = stile.ClusterKey(bytes(range(32)))
BETWEEN_CONTACTS_S, BETWEEN_MESSAGES_S = 0.04, 0.2
TICK_S, GAP_NS = 0.005, 20_000_000
TCP_HEADER = struct.Struct("!HHI4xB")

Peer = tuple[stile.Address, stile.RegionHandle]


def record(is_a: str, **fields: object) -> None:
    print(json.dumps({"is_a": is_a, "at_ns": time.monotonic_ns(), **fields}), flush=True)


async def watch() -> None:
    while True:
        since_ns = time.monotonic_ns()
        await asyncio.sleep(TICK_S)
        if time.monotonic_ns() - since_ns > GAP_NS:
            record("gap", since_ns=since_ns)


async def note_answers() -> None:
    """What a stopped or dead process wrote is retransmitted by its kernel, maybe much later."""
    seen = set()
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as tap:
        tap.setblocking(False)
        while True:
            packet = await asyncio.get_running_loop().sock_recv(tap, 1 << 16)
            segment = packet[4 * (packet[0] & 15) :]
            port, own_port, sequence, offset = TCP_HEADER.unpack_from(segment)
            length = len(segment) - 4 * (offset >> 4)
            if length > 0 and (bytes_at := (packet[12:20], port, own_port, sequence)) not in seen:
                seen.add(bytes_at)
                record("answer", port=port)


async def add(endpoint: stile.Endpoint, rank: int, peer: Peer, is_first: bool) -> bool:
    code, value, since_ns = "ok", None, time.monotonic_ns()
    try:
        value = await asyncio.wait_for(endpoint.fetch_add(peer[1].at(0), 1), 20)
    except (stile.Error, TimeoutError) as error:
        code = type(error).__name__
    record("contact", rank=rank, since_ns=since_ns, code=code, value=value, is_first=is_first)
    return code == "ok"


async def contact(node: stile.Node, rank: int, peer: Peer) -> None:
    with contextlib.closing(node.connect(peer[0])) as endpoint:
        await add(endpoint, rank, peer, True)


def is_over() -> bool:
    return bool(select.select([sys.stdin], [], [], 0)[0])


async def keep_in_touch(node: stile.Node, rank: int, peer: Peer) -> None:
    """With one endpoint, until that fails."""
    with contextlib.closing(node.connect(peer[0])) as endpoint:
        is_first = True
        while not is_over() and await add(endpoint, rank, peer, is_first):
            is_first = False
            await asyncio.sleep(BETWEEN_MESSAGES_S)


async def make_contacts(node: stile.Node, peers: list[Peer]) -> None:
    watchers = [asyncio.create_task(watch()), asyncio.create_task(note_answers())]
    async with asyncio.TaskGroup() as contacts:
        for count in itertools.takewhile(lambda _: not is_over(), itertools.count()):
            rank = count % len(peers)
            work = keep_in_touch if count < len(peers) else contact
            contacts.create_task(work(node, rank, peers[rank]))
            await asyncio.sleep(BETWEEN_CONTACTS_S)
    for watcher in watchers:
        watcher.cancel()


def main() -> None:
    address, *words = sys.argv[1:]
    lanes = [stile.Lane(at.lstrip("+"), fallback="+" in at) for at in address.split(",")]
    node = stile.Node(stile.Config(lanes=lanes, key=KEY))
    region = node.register(bytearray(8))
    record("ready", address=str(node.address), handle=str(region.handle))
    peers = [
        (stile.Address(peer), stile.RegionHandle.parse(handle))
        for peer, handle in zip(words[::2], words[1::2])
    ]
    if peers:
        asyncio.run(make_contacts(node, peers))
    sys.stdin.read()


if __name__ == "__main__":
    main()
