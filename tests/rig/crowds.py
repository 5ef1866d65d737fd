"""Machines with one card each on one switch, and processes of many nodes (crowd/) on them.

For scenarios that launch_keyed.sh runs. Times are in seconds from the zero that `begin` sets.
"""

import collections
import glob
import json
import subprocess
from time import monotonic, sleep
from typing import NamedTuple

from rig import BUILD, inside, sh

# What an undisturbed first contact with a block of 4 KiB sends its peer.
PACKETS_OF_A_CONTACT = 8.1


class Train(NamedTuple):
    flow: str
    node: int
    peer: int
    began: float
    ended: float
    outcome: str  # An error's name, "ok", "wrong_bytes", or "open" if it had not ended.
    fetched: int

    @property
    def ok(self) -> bool:
        return self.outcome == "ok"

    @property
    def failed(self) -> bool:
        return self.outcome not in ("ok", "open")

    @property
    def took(self) -> float:
        return self.ended - self.began


class Crowd:
    """A process whose nodes have consecutive ids and ports."""

    def __init__(self, fleet: "Fleet", host: int, **settings: int) -> None:
        self.fleet, self.host, self.settings = fleet, host, settings
        self.first_id, self.nodes = settings["first_id"], settings["nodes"]
        command = [f"{BUILD}/tests/rig/rig_crowd", f"ip=10.0.0.{host + 1}"]
        command += [f"{key}={value}" for key, value in settings.items()]
        self.process = subprocess.Popen(
            inside(host) + command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.cards = [self._hear() for _ in range(self.nodes)]
        fleet.crowds.append(self)

    def _hear(self) -> str:
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"a crowd on host {self.host} has ended")
        return line.strip()

    def _say(self, line: str) -> None:
        print(line, file=self.process.stdin, flush=True)

    def ask(self, line: str) -> str:
        self._say(line)
        return self._hear()

    def meters(self) -> dict[str, int]:
        pairs = (word.split("=") for word in self.ask("meters").split())
        return {name: int(value) for name, value in pairs}

    def flow(self, name: str, to: "Crowd", begin: float, end: float, **shape: object) -> None:
        """`shape` is as in crowd/load.hpp. By default every node puts 4 KiB on new endpoints."""
        self._say("\n".join(f"peer {to.first_id + n} {card}" for n, card in enumerate(to.cards)))
        words = {"name": name, "bytes": 4096, "nodes": self.nodes, **shape}
        words.update(first_peer=to.first_id, peers=to.nodes)
        words.update(begin=self.fleet.zero + begin, end=self.fleet.zero + end)
        self._say("flow " + " ".join(f"{key}={value}" for key, value in words.items()))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.fleet.crowds.remove(self)

    def successor(self) -> "Crowd":
        """A new process with this dead one's ports and ids."""
        return Crowd(self.fleet, self.host, **self.settings)


class Fleet:
    def __init__(self, hosts: int) -> None:
        self.crowds: list[Crowd] = []
        self.zero = 0.0
        self._next_id, self._next_port = 0, [7000] * hosts
        sh("mount -t tmpfs rig /run")
        sh("ip link add sw0 up type bridge")
        for host in range(hosts):
            cable = f"link add p{host} master sw0 up type veth peer name eth0 netns h{host}"
            sh("ip -batch -", stdin=f"netns add h{host}\n{cable}")
            lines = ["link set lo up", f"link set eth0 address 02:00:00:00:00:{host:02x} up"]
            lines += [f"addr add 10.0.0.{host + 1}/24 dev eth0"]
            lines += [
                f"neigh add 10.0.0.{other + 1} dev eth0 lladdr 02:00:00:00:00:{other:02x}"
                for other in range(hosts)
                if other != host
            ]
            sh("ip -batch -", host, "\n".join(lines))

    def start(self, host: int, nodes: int = 1, **settings: int) -> Crowd:
        first_id, first_port = self._next_id, self._next_port[host]
        self._next_id += nodes
        self._next_port[host] += 4 * nodes
        return Crowd(self, host, nodes=nodes, first_id=first_id, first_port=first_port, **settings)

    def limit_bits(self, host: int, mbit: int, queue_ms: int) -> None:
        """Of what the switch sends to that host."""
        bucket = f"tbf rate {mbit}mbit burst 128kb latency {queue_ms}ms"
        sh(f"tc qdisc replace dev p{host} root {bucket}")

    def limit_packets(self, host: int, a_second: int, queue_ms: int) -> None:
        """The same. Each packet counts 50 kB extra, so that its own size hardly matters."""
        bucket = f"tbf rate {a_second * 400}kbit burst 3mb limit {a_second * queue_ms * 50}"
        sh(f"tc qdisc replace dev p{host} root stab overhead 50000 {bucket}")

    def outage(self, host: int, seconds: float) -> None:
        """The switch silently drops the host's packets, both ways."""
        rules = f'iifname "p{host}" drop; oifname "p{host}" drop;'
        chain = f"chain c {{ type filter hook forward priority 0; {rules} }};"
        sh("nft -f -", stdin=f"table bridge cut {{ {chain} }}\n")
        sleep(seconds)
        sh("nft delete table bridge cut")

    def link(self, host: int) -> dict[str, int]:
        """The "packets", "bytes" and "drops" so far, on the way to that host."""
        return json.loads(sh(f"tc -s -j qdisc show dev p{host}"))[0]

    def dials(self, host: int) -> int:
        lines = sh("cat /proc/net/snmp", host).splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(values[names.index("ActiveOpens")])

    def begin(self, after: float = 1) -> None:
        self.zero = monotonic() + after

    def until(self, moment: float) -> None:
        sleep(max(0, self.zero + moment - monotonic()))

    def drain(self, seconds: float) -> None:
        deadline = monotonic() + seconds
        while monotonic() < deadline and any(int(crowd.ask("open")) for crowd in self.crowds):
            sleep(0.2)

    def trains(self) -> list[Train]:
        """Call it once, at the end."""
        for crowd in self.crowds:
            crowd.ask("record")
        found = []
        for name in glob.glob("record.*"):
            with open(name) as record:
                rows = [line.split() for line in record if line.endswith("\n")]
            for flow, node, peer, began, ended, outcome, fetched in rows:
                times = float(began) - self.zero, float(ended) - self.zero
                found.append(Train(flow, int(node), int(peer), *times, outcome, int(fetched)))
        return found

    def wrong_answers(self, trains: list[Train]) -> int:
        """Counters that are out of bounds, values that were fetched twice, and wrong bytes."""
        counters = collections.Counter()
        for crowd in self.crowds:
            for word in crowd.ask("counters").split():
                sender, target, count = map(int, word.split(":"))
                counters[sender, target] = count
        sent = collections.Counter((train.node, train.peer) for train in trains)
        good = collections.Counter((train.node, train.peer) for train in trains if train.ok)
        unsettled = {(train.node, train.peer) for train in trains if train.outcome == "open"}
        fetched = collections.Counter((t.node, t.peer, t.fetched) for t in trains if t.ok)
        return (
            sum(not good[pair] <= counters[pair] <= sent[pair] for pair in set(sent) - unsettled)
            + sum(times > 1 for times in fetched.values())
            + sum(train.outcome == "wrong_bytes" for train in trains)
        )


def quantile(values: list[float], part: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * part))] if values else -1


def summary(trains: list[Train]) -> str:
    outcomes = dict(collections.Counter(train.outcome for train in trains))
    took = [train.took for train in trains if train.ok]
    longest = max((train.took for train in trains), default=0)
    median, p99 = quantile(took, 0.5), quantile(took, 0.99)
    return f"{outcomes} p50={median:.3f} p99={p99:.3f} longest={longest:.2f}"


def period(trains: list[Train], begin: float, end: float) -> str:
    """A line about the trains that were offered, and those that succeeded, between two times."""
    offered = [train for train in trains if begin <= train.began < end]
    good = sum(train.ok and begin <= train.ended < end for train in trains)
    rates = f"offered {len(offered) / (end - begin):3.0f}/s, goodput {good / (end - begin):3.0f}/s"
    return f"{begin:3} s: {rates}, {summary(offered)}"
