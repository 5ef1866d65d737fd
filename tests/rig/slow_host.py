"""A sender in this process, and sixteen ranks on a host behind four slow lanes.

For scenarios that launch_keyed.sh runs.
"""

import socket
import subprocess
import sys

from rig import LANES, give_up, inside, sh

try:
    import rank
    import stile
except ImportError as error:
    give_up(f"the Python package is not built: {error}")

_HOST, _RANKS, _FIRST_PORT = 0, 16, 7000


def _lay_lanes(mbit: int, queue_ms: int) -> None:
    sh("mount -t tmpfs rig /run")
    sh(f"ip netns add h{_HOST}")
    sh("ip link set lo up", _HOST)
    for lane in LANES:
        card, mac, net = f"lane{lane}", f"02:00:00:00:0{lane}", f"10.78.{lane}"
        far_end = f"name {card} address {mac}:02 netns h{_HOST}"
        sh(f"ip link add {card} address {mac}:01 up type veth peer {far_end}")
        sh(f"ip link set {card} up", _HOST)
        for host, own, other in (None, 1, 2), (_HOST, 2, 1):
            sh(f"ip addr add {net}.{own}/24 dev {card}", host)
            sh(f"ip neigh add {net}.{other} lladdr {mac}:0{other} dev {card}", host)
        sh(f"tc qdisc add dev {card} root tbf rate {mbit}mbit burst 65536 latency {queue_ms}ms")


def start(mbit: int, queue_ms: int, region_bytes: int, inboxes: bool = False) -> tuple:
    """Returns the sender, which has pushed to each rank once, and their addresses and regions."""
    _lay_lanes(mbit, queue_ms)
    program = [*inside(_HOST), sys.executable, "-B", rank.__file__]
    shape = [str(region_bytes), *(["inbox"] if inboxes else [])]
    ranks = [
        subprocess.Popen([*program, str(port), *shape], stdout=subprocess.PIPE, text=True)
        for port in range(_FIRST_PORT, _FIRST_PORT + _RANKS)
    ]
    cards = [process.stdout.readline().split() for process in ranks]
    peers = [(stile.Address(card[0]), stile.RegionHandle.parse(card[1])) for card in cards]
    sender = rank.start_node(1)
    for address, region in peers:
        sender.push(address, [(bytes(256 << 10), region.at(0))]).wait(10)
    return sender, peers


def cut() -> None:
    """The far host silently drops every packet."""
    sh("nft -f -", _HOST, "table ip cut { chain c { type filter hook input priority 0; drop; }; }")


def heal() -> None:
    sh("nft delete table ip cut", _HOST)


def check_lanes() -> None:
    """Raises unless every lane takes a connection at once."""
    for lane in LANES:
        socket.create_connection((f"10.78.{lane}.2", _FIRST_PORT), 0.2).close()


def outcome_of(work, seconds: float) -> str:
    """Either "ok" or the name of the error's class."""
    try:
        work.wait(seconds)
    except stile.Error as error:
        return type(error).__name__
    return "ok"
