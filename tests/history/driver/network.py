"""A network namespace for each node, and a bridge for each lane.

The driver first moves itself into a network and a mount namespace that have no name. All that it
makes lies inside them, so runs cannot collide, and the kernel removes everything when the last
process ends, however it ends.
"""

import ctypes
import itertools
import os
import shutil
import subprocess

NODES = range(4)
LANES = range(4)
FABRIC = range(3)
FALLBACK = 3
PORT = 7000

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SETS = range(16)


class Unavailable(Exception):
    """This machine does not let the test build its network."""


def host(node, lane):
    return f"10.201.{lane}.{node + 1}"


def address(node):
    return ",".join(f"{'+' * (lane == FALLBACK)}{host(node, lane)}:{PORT}" for lane in LANES)


def inside(node):
    return ["ip", "netns", "exec", f"host{node}"]


def _mac(node, lane):
    return f"02:00:00:00:{lane:02x}:{node + 1:02x}"


def _run(*command, script=None):
    return subprocess.run(command, input=script, text=True, capture_output=True, check=True).stdout


def _bring_up(node, lane):
    """Static neighbours keep ARP's own timers from lengthening an outage."""
    return [f"link set lane{lane} up"] + [
        f"neigh replace {host(peer, lane)} lladdr {_mac(peer, lane)} dev lane{lane}"
        for peer in NODES
        if peer != node
    ]


def _ip(lines, node=None):
    _run(
        "ip",
        *([] if node is None else ["-n", f"host{node}"]),
        "-batch",
        "-",
        script="\n".join(lines),
    )


def _ruleset(family, hook, verdicts):
    """Faults are set elements that the kernel expires, so a slow driver cannot prolong them."""
    names = [(f"{name}{number}", verdict) for name, verdict in verdicts.items() for number in SETS]
    sets = [f"set {name} {{ type ipv4_addr . ipv4_addr; flags timeout; }}" for name, _ in names]
    rules = [f"ip saddr . ip daddr @{name} {verdict}" for name, verdict in names]
    chain = [f"chain faults {{ type filter hook {hook} priority 0;", *rules, "}"]
    return "\n".join([f"table {family} history {{", *sets, *chain, "}"])


class Network:
    def __init__(self, scratch):
        """Also mounts a private memory file system on `scratch`."""
        self._sets = itertools.cycle(SETS)
        for tool in ("ip", "ss", "nft", "mount"):
            if not shutil.which(tool):
                raise Unavailable(f"{tool} is not installed")
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise Unavailable(f"cannot make namespaces: {os.strerror(ctypes.get_errno())}")
        try:
            _run("mount", "--make-rprivate", "/")
            os.makedirs("/run/netns", exist_ok=True)
            for directory in ("/run/netns", scratch):
                _run("mount", "-t", "tmpfs", "history", directory)
            self._build()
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
            _run("ip", "netns", "add", f"host{node}")
            for lane in LANES:
                peer = f"peer name lane{lane} address {_mac(node, lane)} netns host{node}"
                _ip([f"link add port{node}{lane} up master bridge{lane} type veth {peer}"])
                _ip(
                    [f"addr add {host(node, lane)}/24 dev lane{lane}", *_bring_up(node, lane)], node
                )
            _ip(["link set lo up"], node)
            refusals = _ruleset("ip", "input", {"refuse": "meta l4proto tcp reject with tcp reset"})
            _run(*inside(node), "nft", "-f", "-", script=refusals)
        losses = _ruleset(
            "bridge", "forward", {"drop": "drop", "lose": "numgen random mod 8 0 drop"}
        )
        _run("nft", "-f", "-", script=losses)

    def filter(self, action, paths, duration_ms):
        """Applies "drop", "lose" or "refuse" to (sender, receiver, lane) paths, all at once.

        Refusals are the work of the receiver, so they must all have the same one.
        """
        where, family = (inside(paths[0][1]), "ip") if action == "refuse" else ([], "bridge")
        name = f"{family} history {action}{next(self._sets)}"
        elements = ", ".join(
            f"{host(sender, lane)} . {host(receiver, lane)} timeout {duration_ms}ms"
            for sender, receiver, lane in paths
        )
        _run(
            *where,
            "nft",
            "-f",
            "-",
            script=f"flush set {name}\nadd element {name} {{ {elements} }}",
        )

    @staticmethod
    def link_down(node, lane):
        _ip([f"link set lane{lane} down"], node)

    @staticmethod
    def link_up(node, lane):
        _ip(_bring_up(node, lane), node)

    @staticmethod
    def reset_connections(node, lanes):
        """Returns how many there were."""
        subnets = " or ".join(f"dst 10.201.{lane}.0/24" for lane in lanes)
        return len(_run(*inside(node), "ss", "-HKtn", "state", "established", subnets).splitlines())
