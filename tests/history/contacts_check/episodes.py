"""One origin, four ranks on each of three other hosts, and what befalls them.

The origin has little to do throughout. Each episode has a new one, so none learns from another.
"""

import contextlib
import json
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from time import monotonic_ns

from checker.history import MS
from driver.episodes import FATAL_MS, SURVIVABLE_MS, TIMER_TICK_NS, paths, sleep_ms
from driver.network import FABRIC, FALLBACK, LANES, PORT, Network, address, inside

from .rules import Event

ORIGIN, HOSTS, RANKS = 0, (1, 2, 3), range(12)
LINK_MBIT_S, PACKET_MS = 4, 2.9
LATE_MS = 130
# For every peer to answer twice, however late.
MEETING_MS = 1200


def host_of(rank: int) -> int:
    return HOSTS[rank % len(HOSTS)]


def shape(network: Network) -> None:
    for lane in LANES:
        network.shape(ORIGIN, lane, LINK_MBIT_S)


def python(host: int, module: str, *arguments: str) -> list[str]:
    return [*inside(host), sys.executable, "-Bm", f"contacts_check.{module}", *arguments]


class Episodes:
    def __init__(self, network: Network):
        self._network = network
        self._ranks: dict[int, subprocess.Popen[bytes]] = {}
        self._peers: dict[int, Event] = {}
        self._events: list[Event] = []

    def deck(self) -> list[Callable[[], None]]:
        return [
            self.lanes_fail_after_a_brief_queue,
            self.the_fabric_fails_behind_a_queue,
            self.peers_stop_behind_a_queue,
            self.peers_stop_after_an_outage_behind_a_queue,
            self.peers_stop_far_away,
            self.peers_stop_beside_a_full_lane,
        ]

    def play(self, episode: Callable[[], None]) -> list[Event]:
        self._events = []
        self._start([rank for rank in RANKS if rank not in self._ranks])
        episode()
        return self._events

    def close(self) -> None:
        for process in self._ranks.values():
            process.kill()
            process.communicate()

    def lanes_fail_after_a_brief_queue(self) -> None:
        """Each fabric lane is then the only one to come back, and only just in time for some."""
        with self._origin():
            sleep_ms(MEETING_MS // 2)
            with self._queue():
                sleep_ms(MEETING_MS)
                for host, spared in zip(HOSTS, FABRIC):
                    self._cut(host, [lane for lane in LANES if lane != spared], FATAL_MS)
                    self._cut(host, [spared], SURVIVABLE_MS)
            sleep_ms(FATAL_MS)

    def the_fabric_fails_behind_a_queue(self) -> None:
        """It strikes handshakes at every step. One host keeps a fabric lane, and no fallback."""
        with self._origin():
            sleep_ms(MEETING_MS // 2)
            with self._queue():
                sleep_ms(MEETING_MS)
                for host in HOSTS[:2]:
                    self._cut(host, FABRIC, FATAL_MS)
                self._cut(HOSTS[2], [0, 1, FALLBACK], FATAL_MS)
                sleep_ms(FATAL_MS)

    def peers_stop_behind_a_queue(self) -> None:
        with self._origin():
            sleep_ms(MEETING_MS // 2)
            with self._queue():
                self._cut(ORIGIN, [1], MEETING_MS + FATAL_MS)
                sleep_ms(MEETING_MS)
                self._stop_and_kill()

    def peers_stop_after_an_outage_behind_a_queue(self) -> None:
        with self._origin():
            sleep_ms(MEETING_MS // 2)
            with self._queue():
                sleep_ms(MEETING_MS)
                self._cut(ORIGIN, LANES, 600)
                sleep_ms(MEETING_MS)
                self._stop_and_kill()

    def peers_stop_far_away(self) -> None:
        """To an origin that has never known them nearer, a standing queue is distance."""
        with self._queue(), self._origin():
            sleep_ms(MEETING_MS)
            self._cut(ORIGIN, [0, 2], MEETING_MS + FATAL_MS)
            sleep_ms(MEETING_MS)
            self._stop_and_kill()

    def peers_stop_beside_a_full_lane(self) -> None:
        """Two lanes are late and lose packets. The other two are clear, once they are back."""
        with self._origin():
            sleep_ms(MEETING_MS // 2)
            with self._queue([0, 1]):
                self._cut(ORIGIN, [2, FALLBACK], 2 * MEETING_MS)
                sleep_ms(2 * MEETING_MS)
                self._filter("lose", ORIGIN, [0, 1], MEETING_MS + FATAL_MS)
                sleep_ms(MEETING_MS)
                self._stop_and_kill()

    def _start(self, ranks: list[int]) -> None:
        for rank in ranks:
            own = address(host_of(rank), dict.fromkeys(LANES, PORT + rank))
            self._ranks[rank] = subprocess.Popen(
                python(host_of(rank), "client", own), stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        for rank in ranks:
            output = self._ranks[rank].stdout
            assert output
            self._peers[rank] = json.loads(output.readline())

    @contextlib.contextmanager
    def _origin(self) -> Iterator[None]:
        peers = [self._peers[rank][word] for rank in RANKS for word in ("address", "handle")]
        command = python(ORIGIN, "client", address(ORIGIN), *peers)
        with tempfile.NamedTemporaryFile("a") as file, open(file.name) as records:
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=file) as origin:
                while origin.poll() is None and not records.readline().endswith("\n"):
                    sleep_ms(5)
                yield
            assert origin.returncode == 0, f"the origin ended with {origin.returncode}"
            self._events += map(json.loads, records)

    @contextlib.contextmanager
    def _queue(self, lanes: Sequence[int] = LANES) -> Iterator[None]:
        switches = [f"{Network.prefix}.{lane}.254" for lane in lanes]
        command = python(ORIGIN, "ballast", str(round(LATE_MS / PACKET_MS)), *switches)
        since_ns = monotonic_ns()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as ballast:
            try:
                assert ballast.stdout and ballast.stdout.readline()
                yield
            finally:
                ballast.kill()
        self._events.append({"is_a": "queue", "span": [since_ns, monotonic_ns() + LATE_MS * MS]})

    def _cut(self, host: int, lanes: Sequence[int], duration_ms: int) -> None:
        self._filter("drop", host, lanes, duration_ms)

    def _filter(self, action: str, host: int, lanes: Sequence[int], duration_ms: int) -> None:
        before = monotonic_ns()
        ours = [path for path in paths(host, lanes) if ORIGIN in path[:2]]
        self._network.filter(action, ours, duration_ms)
        after, duration = monotonic_ns(), duration_ms * MS
        ranks = [rank for rank in RANKS if host in (ORIGIN, host_of(rank))]
        at_least = [after, before + duration - TIMER_TICK_NS if action == "drop" else after]
        self._note(action, ranks, lanes, [before, after + duration + TIMER_TICK_NS], at_least)

    def _stop_and_kill(self) -> None:
        """Each host keeps two ranks that answer."""
        stopped, killed, before = RANKS[:3], RANKS[3:6], monotonic_ns()
        for rank in stopped:
            self._ranks[rank].send_signal(signal.SIGSTOP)
        for process in [self._ranks.pop(rank) for rank in killed]:
            process.kill()
            process.communicate()
        after = monotonic_ns()
        sleep_ms(FATAL_MS)
        at_least = [after, monotonic_ns()]
        for rank in stopped:
            self._ranks[rank].send_signal(signal.SIGCONT)
        self._note("stop", stopped, LANES, [before, monotonic_ns()], at_least)
        self._note("kill", killed, LANES, [before, 2 * after], [after, 2 * after])

    def _note(
        self, name: str, ranks: Sequence[int], lanes: Sequence[int], *spans: list[int]
    ) -> None:
        """As in driver/episodes.py, the first span excuses and the second accuses."""
        struck = {"name": name, "ranks": list(ranks), "lanes": list(lanes)}
        self._events.append({"is_a": "fault", **struck, "at_most": spans[0], "at_least": spans[1]})
