"""Starts the clients, and deals the faults."""

import itertools
import random
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from driver.network import FABRIC, LANES, PORT, Network, address, inside

from . import files

NODES, MORTAL = range(3), (1, 2)
LINK_MBIT_S = 400  # So that faults find transfers under way.
PATIENCE_S = 60


class Stuck(Exception):
    """A client has died unasked, or what must happen has not."""


class Cluster:
    CLIENT = "transfer_check.client"
    WORK = ("end", "notified", "delivered")  # The records that show a pair at work.
    SUCCESSOR_MET = {"kind": "reset", "code": "ok"}

    def __init__(self, network: Network, scratch: Path, seed: int):
        self._network, self._scratch, self._seed = network, scratch, seed
        self._random = random.Random(seed)
        self._numbers = itertools.count()
        self._lives, self._current = [], {}
        (scratch / "key").write_bytes(secrets.token_bytes(32))

    def play(self, seconds: float, short: bool) -> None:
        try:
            for node in NODES:
                self._shape(node)
                self._start(node, PORT)
            self._await_work()
            end = time.monotonic() + seconds
            more = itertools.chain.from_iterable(iter(lambda: self._deck(short), None))
            more = itertools.takewhile(lambda _: time.monotonic() < end, more)
            for fault, *arguments in itertools.chain(self._deck(short), more):
                self._flap()
                fault(*arguments)
                self._await_work()
            for order, answer in (("wind_down", "idle"), ("finish", "finished")):
                self._tell_all(order)
                for life in self._current.values():
                    self._await(life, kind=answer)
            for life in self._current.values():
                self._record("exit", life=life.number, status=life.process.wait(PATIENCE_S))
        except (Stuck, subprocess.TimeoutExpired) as why:
            self._record("stuck", why=str(why))
        finally:
            for life in self._lives:
                life.process.kill()
                life.process.wait()

    def _deck(self, short: bool) -> list[tuple]:
        deck = [(self._stop, 3), (self._cut, 3, "both"), (self._restart, 0, 0), (self._deafen, 3)]
        deck += [(self._take_over, True)]
        if not short:
            deck += [(self._stop, seconds) for seconds in (1, self._random.uniform(1.8, 5), 10)]
            deck += [(self._cut, self._random.uniform(1, 6), way) for way in ("in", "out", "both")]
            deck += [(self._restart, 0, 1), (self._restart, 3, 0), (self._take_over, False)]
            deck += [(self._lose_fabric,), (self._deafen_and_cut,), (self._stop_two,)]
        self._random.shuffle(deck)
        return deck

    def _record(self, kind: str, **fields: object) -> None:
        files.append(self._scratch / "driver.jsonl", kind, **fields)

    def _tell_all(self, kind: str, **fields: object) -> None:
        for life in self._current.values():
            files.mail(self._scratch, life.number, kind, **fields)

    def _shape(self, node: int) -> None:
        for lane in LANES:
            self._network.shape(node, lane, LINK_MBIT_S)

    def _start(self, node: int, port: int) -> None:
        number, scratch = next(self._numbers), self._scratch
        lanes = address(node, dict.fromkeys(LANES, port))
        command = [*inside(node), "setpriv", "--pdeathsig=KILL", sys.executable, "-B", "-m"]
        command += [self.CLIENT, str(scratch), str(number), str(self._seed), lanes]
        self._record("start", life=number, node=node)
        with open(scratch / f"life-{number}.stderr", "w") as errors:
            process = subprocess.Popen(command, stderr=errors)
        life = SimpleNamespace(number=number, port=port, process=process)
        life.records = files.Reader(scratch / f"life-{number}.jsonl")
        self._lives.append(life)
        ready = self._await(life, kind="ready")
        life.card = {"life": number, "address": ready["address"], "handle": ready["handle"]}
        self._tell_all("meet", **life.card)
        for other in self._current.values():
            files.mail(scratch, number, "meet", **other.card)
        self._current[node] = life

    @staticmethod
    def _news(life, awaited: object):
        end = time.monotonic() + PATIENCE_S
        while time.monotonic() < end:
            status = life.process.poll()
            yield from life.records.news()
            if status is not None:
                raise Stuck(f"life {life.number} ended with status {status}")
            time.sleep(0.02)
        raise Stuck(f"life {life.number} has not recorded {awaited} in {PATIENCE_S} s")

    def _await(self, life, kind: str) -> dict:
        return next(each for each in self._news(life, kind) if each["kind"] == kind)

    def _await_work(self) -> None:
        """Every pair of living processes must work again, with no step but a stream's reset."""
        since, numbers = time.monotonic(), {life.number for life in self._current.values()}
        for life in self._current.values():
            awaited = set(itertools.product(self.WORK, numbers - {life.number}))
            for each in self._news(life, awaited):
                if each["at"] > since and each.get("code") == "ok":
                    awaited.discard((each["kind"], each["target"]))
                if not awaited:
                    break

    def _paths(self, node: int, lanes, way: str = "both") -> list[tuple]:
        inward = [(peer, node, lane) for peer in NODES if peer != node for lane in lanes]
        outward = [(b, a, lane) for a, b, lane in inward]
        return {"in": inward, "out": outward, "both": inward + outward}[way]

    def _flap(self) -> None:
        for _ in range(3):
            node, lane = self._random.choice(NODES), self._random.choice(FABRIC)
            self._network.filter("drop", self._paths(node, [lane]), self._random.randint(50, 900))
            time.sleep(self._random.uniform(0.1, 0.3))
            lanes = self._random.sample(LANES, self._random.randint(1, len(LANES)))
            self._network.reset_connections(self._random.choice(NODES), lanes)

    def _lose_fabric(self) -> None:
        self._network.lose_fabric(self._random.choice(NODES), 3000)
        time.sleep(3)

    def _cut(self, seconds: float, way: str, node: int | None = None) -> None:
        node, since = self._random.choice(NODES) if node is None else node, time.monotonic()
        self._network.filter("drop", self._paths(node, LANES, way), round(seconds * 1000))
        time.sleep(seconds)
        self._record("silence", how="cut", life=self._current[node].number, since=since)

    def _stop(self, seconds: float, node: int | None = None, meanwhile=lambda: None) -> None:
        life = self._current[self._random.choice(NODES) if node is None else node]
        since = time.monotonic()
        life.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        meanwhile()
        life.process.send_signal(signal.SIGCONT)
        self._record("silence", how="stop", life=life.number, since=since)

    def _stop_two(self) -> None:
        first, second = self._random.sample(NODES, 2)
        self._stop(0.5, first, lambda: self._stop(4, second))

    def _deafen(self, seconds: float, node: int | None = None, meanwhile=time.sleep) -> None:
        """It takes no notifications for so long, and is sent more than it can keep."""
        life = self._current[self._random.choice(NODES) if node is None else node]
        files.mail(self._scratch, life.number, "deafen", seconds=seconds)
        for peer in self._current.values():
            if peer is not life:
                files.mail(self._scratch, peer.number, "flood", life=life.number)
        meanwhile(seconds)

    def _deafen_and_cut(self) -> None:
        node = self._random.choice(NODES)
        self._deafen(6, node, lambda _: time.sleep(4))
        self._cut(3, "out", node)

    def _retire(self) -> tuple[int, SimpleNamespace]:
        node = self._random.choice(MORTAL)
        life = self._current.pop(node)
        self._record("retiring", life=life.number)
        return node, life

    def _kill(self, life) -> None:
        life.process.kill()
        life.process.wait()
        self._record("unreachable", life=life.number)

    def _restart(self, rest_s: float, port_step: int) -> None:
        node, old = self._retire()
        self._kill(old)
        self._tell_all("gone", life=old.number)
        time.sleep(rest_s)
        self._start(node, old.port + port_step)

    def _take_over(self, paused: bool) -> None:
        """A standby gets the addresses of a process that lives on, with requests in its sockets."""
        node, old = self._retire()
        self._tell_all("replaced", life=old.number)
        if paused:
            old.process.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
        since = time.monotonic()
        self._network.replace_host(node)
        self._record("unreachable", life=old.number)
        self._tell_all("gone", life=old.number)
        peers = list(self._current.values())
        self._start(node, old.port)
        answered = self.SUCCESSOR_MET | {"target": old.number}
        for peer in peers:
            next(each for each in self._news(peer, answered) if answered.items() <= each.items())
        if paused:
            self._record("replaced_asleep", life=old.number, since=since)
        old.process.send_signal(signal.SIGCONT)
        self._shape(node)  # Not before: the old requests would expire whatever the resets did.
        time.sleep(0.5)
        self._kill(old)


class OneHostCluster(Cluster):
    """No node has a link of its own, and only a pause or a kill can strike a mover."""

    def _deck(self, short: bool) -> list[tuple]:
        deck = [(self._stop, 3), (self._stop, 0.3), (self._cut, 3, "both"), (self._deafen, 3)]
        deck += [(self._restart, 0, 0), (self._restart, 0, 1)]
        if not short:
            deck += [(self._stop, self._random.uniform(1.8, 5)), (self._stop_two,)]
        self._random.shuffle(deck)
        return deck

    def _shape(self, node: int) -> None:
        pass
