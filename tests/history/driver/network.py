"""A network namespace for each node, and a bridge for each lane.

The driver first moves itself into a network and a mount namespace that have no name. All that it
makes lies inside them, so runs cannot collide, and the kernel removes everything when the last
process ends, however it ends.
"""

import ctypes
import itertools
import os
import re
import shutil
import subprocess
import time

NODES = range(4)
LANES = range(4)
FABRIC = range(3)
FALLBACK = 3
PORT = 7000
QUEUE_MS, SHORTEST_QUEUE_BYTES, BURST_BYTES = 20, 128 << 10, 32 << 10  # Of a shaped link.

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SETS = range(16)
EXPIRY_SLACK_S = 0.1
LOSSES = {
    "drop": "drop",
    "lose": "numgen random mod 8 0 drop",
    # Answers are lost, but TCP's own acknowledgements pass, so that requests keep arriving.
    "mute": f"tcp sport {PORT} tcp flags & syn == 0 ip length > 52 drop",
    "spare_port": f"tcp sport != {PORT} tcp dport != {PORT} drop",
}
REFUSALS = {"refuse": "meta l4proto tcp reject with tcp reset"}


class Unavailable(Exception):
    """This machine does not let the test build its network."""


def host(node, lane):
    return f"{Network.prefix}.{lane}.{node + 1}"


def address(node, ports=None):
    """`ports` says which lanes the node has, in which order, and on what port each listens."""
    return ",".join(
        f"{'+' * (lane == FALLBACK)}{host(node, lane)}:{port}"
        for lane, port in (ports or dict.fromkeys(LANES, PORT)).items()
    )


def inside(node):
    return ["ip", "netns", "exec", f"host{node}"]


def _mac(node, lane):
    return f"02:00:00:00:{lane:02x}:{node + 1:02x}"


def run(*command, script=None):
    return subprocess.run(command, input=script, text=True, capture_output=True, check=True).stdout


def _bring_up(node, lane):
    """Static neighbours keep ARP's own timers from lengthening an outage."""
    return [f"link set lane{lane} up"] + [
        f"neigh replace {host(peer, lane)} lladdr {_mac(peer, lane)} dev lane{lane}"
        for peer in NODES
        if peer != node
    ]


def _ip(lines, node=None):
    run(
        "ip",
        *([] if node is None else ["-n", f"host{node}"]),
        "-batch",
        "-",
        script="\n".join(lines),
    )


def _ruleset(family, hook, actions):
    """Faults are set elements that the kernel expires, so a slow driver cannot prolong them."""
    names = [f"{action}{number}" for action in actions for number in SETS]
    sets = [f"set {name} {{ type ipv4_addr . ipv4_addr; flags timeout; }}" for name in names]
    chain = f"chain faults {{ type filter hook {hook} priority 0; }}"
    return "\n".join([f"table {family} history {{", *sets, chain, "}"])


def _add_host(node):
    run("ip", "netns", "add", f"host{node}")
    for lane in LANES:
        peer = f"peer name lane{lane} address {_mac(node, lane)} netns host{node}"
        _ip([f"link add port{node}{lane} up master bridge{lane} type veth {peer}"])
        _ip([f"addr add {host(node, lane)}/24 dev lane{lane}", *_bring_up(node, lane)], node)
    _ip(["link set lo up"], node)
    run(*inside(node), "nft", "-f", "-", script=_ruleset("ip", "input", REFUSALS))


class Network:
    prefix = "10.201"  # Of every address. A process has only one network.

    def __init__(self, scratch, prepare=lambda network: None):
        """Also mounts a private memory file system on `scratch`."""
        self._sets = itertools.cycle(SETS)
        self._rules = {}  # For each table, its rules, and when each has surely expired.
        for tool in ("ip", "ss", "tc", "nft", "mount"):
            if not shutil.which(tool):
                raise Unavailable(f"{tool} is not installed")
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise Unavailable(f"cannot make namespaces: {os.strerror(ctypes.get_errno())}")
        try:
            run("mount", "--make-rprivate", "/")
            os.makedirs("/run/netns", exist_ok=True)
            for directory in ("/run/netns", scratch):
                run("mount", "-t", "tmpfs", "history", directory)
            self._build()
            prepare(self)
        except subprocess.CalledProcessError as error:
            raise Unavailable(f"{' '.join(map(str, error.cmd))}: {error.stderr.strip()}") from error

    @staticmethod
    def _build():
        for lane in LANES:
            _ip(
                [
                    f"link add bridge{lane} up type bridge",
                    f"addr add 10.201.{lane}.254/24 dev bridge{lane}",
                ]
            )
        for node in NODES:
            _add_host(node)
        run("nft", "-f", "-", script=_ruleset("bridge", "forward", LOSSES))

    def filter(self, action, paths, duration_ms):
        """Applies one of LOSSES or "refuse" to (sender, receiver, lane) paths, all at once.

        Refusals are the work of the receiver, so they must all have the same one.
        """
        where, family = (inside(paths[0][1]), "ip") if action == "refuse" else ([], "bridge")
        pairs = [(host(sender, lane), host(receiver, lane)) for sender, receiver, lane in paths]
        self._apply(where, family, action, pairs, duration_ms)

    def lose_fabric(self, node, duration_ms):
        """Also drops what goes between lanes that do not belong together, if either is fabric."""
        pairs = [
            (host(node, ours), host(peer, theirs))
            for peer, ours, theirs in itertools.product(NODES, LANES, LANES)
            if peer != node and (ours, theirs) != (FALLBACK, FALLBACK)
        ]
        self._apply([], "bridge", "drop", pairs + [(b, a) for a, b in pairs], duration_ms)

    def _apply(self, where, family, action, pairs, duration_ms):
        """Rules whose sets have expired are dropped, since every packet pays for each lookup."""
        table, name = f"{family} history", f"{action}{next(self._sets)}"
        rules = self._rules.setdefault((*where, table), {})
        rule = f"ip saddr . ip daddr @{name} {(LOSSES | REFUSALS)[action]}"
        live = {each for each, until in rules.items() if time.monotonic() < until} | {rule}
        elements = ", ".join(f"{a} . {b} timeout {duration_ms}ms" for a, b in pairs)
        script = [f"flush set {table} {name}", f"add element {table} {name} {{ {elements} }}"]
        script += [f"flush chain {table} faults", *(f"add rule {table} faults {r}" for r in live)]
        run(*where, "nft", "-f", "-", script="\n".join(script))
        rules[rule] = time.monotonic() + duration_ms / 1000 + EXPIRY_SLACK_S

    @staticmethod
    def shape(node, lane, mbit_s):
        """Limits both the node's card and the switch's port towards it. A full queue drops."""
        queue_bytes = max(SHORTEST_QUEUE_BYTES, mbit_s * 125 * QUEUE_MS)
        bucket = f"root tbf rate {mbit_s}mbit burst {BURST_BYTES} limit {queue_bytes}".split()
        run("tc", "qdisc", "replace", "dev", f"port{node}{lane}", *bucket)
        run("tc", "-n", f"host{node}", "qdisc", "replace", "dev", f"lane{lane}", *bucket)

    @staticmethod
    def replace_host(node):
        """A new machine gets its addresses. The old one keeps its processes, and has no cards."""
        _ip([f"link del port{node}{lane}" for lane in LANES] + [f"netns del host{node}"])
        _add_host(node)

    @staticmethod
    def link_down(node, lane):
        _ip([f"link set lane{lane} down"], node)

    @staticmethod
    def link_up(node, lane):
        _ip(_bring_up(node, lane), node)

    @staticmethod
    def cable(node, lane, plugged):
        """The node's card stays up and keeps its routes. It only loses its carrier."""
        _ip([f"link set port{node}{lane} {'up' if plugged else 'down'}"])

    @staticmethod
    def reset_busy_connection(origin, target, lane, dice):
        """Resets one of those that have carried a train. `dice` is from 0 to 1."""
        ours = ["state", "established", "dst", f"{host(target, lane)}:{PORT}"]
        ports = [
            line.split()[2].rpartition(":")[2]
            for line in run(*inside(origin), "ss", "-HOtni", *ours).splitlines()
            if re.search(r"bytes_(sent|received):\d{8}", line)
        ]
        if not ports:
            return 0
        port = ports[int(dice * len(ports))]
        return len(run(*inside(origin), "ss", "-HKtn", *ours, "sport", f":{port}").splitlines())

    @staticmethod
    def reset_accepted_connections(node, lane):
        """Those on which it is the target. Returns how many there were."""
        ours = ["state", "established", "src", f"{host(node, lane)}:{PORT}"]
        return len(run(*inside(node), "ss", "-HKtn", *ours).splitlines())

    @staticmethod
    def reset_connections(node, lanes):
        """Returns how many there were."""
        subnets = " or ".join(f"dst 10.201.{lane}.0/24" for lane in lanes)
        return len(run(*inside(node), "ss", "-HKtn", "state", "established", subnets).splitlines())
