"""The faults of a run. Each episode has one victim, so the other three nodes are a control.

A fault is recorded with two spans of time: `at_most`, outside which it was certainly not in force,
and `at_least`, inside which it certainly was. The checker excuses by the first and accuses by the
second, so a slow driver can weaken a run but never fail it.
"""

import contextlib
import random
import socket
import time
from time import monotonic_ns

from .network import FABRIC, LANES, NODES, PORT, host

MORTAL = (2, 3)  # The others live through the run, to show growth.
MS = 1_000_000
TIMER_TICK_NS = 10 * MS
CARRIER_DELAY_NS = 100 * MS

SURVIVABLE_MS = 1500
FATAL_MS = 3000


def paths(victim, lanes, direction="both"):
    peers = [(peer, lane) for peer in NODES if peer != victim for lane in lanes]
    inward = [(peer, victim, lane) for peer, lane in peers]
    outward = [(victim, peer, lane) for peer, lane in peers]
    return {"in": inward, "out": outward, "both": inward + outward}[direction]


def sleep_ms(duration_ms):
    time.sleep(duration_ms / 1000)


class Episodes:
    def __init__(self, network, cluster, seed, has_cards=True):
        self._has_cards = has_cards
        self._network = network
        self._cluster = cluster
        self._random = random.Random(seed)

    def deck(self):
        """Every kind of episode once, shuffled. It takes about half a minute."""
        deck = [
            lambda: self._filter("drop", "drop", self._some_lanes(), 500),
            lambda: self._filter("drop_in", "drop", self._some_lanes(), 400, "in"),
            lambda: self._filter("drop_out", "drop", self._some_lanes(), 400, "out"),
            lambda: self._filter("loss", "lose", self._some_lanes(), 400),
            lambda: self._filter("refusal", "refuse", self._some_lanes(), 400, "in"),
            lambda: self._filter("total_blip", "drop", LANES, 50),
            lambda: self._filter("fabric_outage", "drop", FABRIC, FATAL_MS),
            lambda: self._filter("short_outage", "drop", LANES, SURVIVABLE_MS, self._way()),
            lambda: self._filter("long_outage", "drop", LANES, FATAL_MS, self._way()),
            lambda: self._filter("short_refusal", "refuse", LANES, SURVIVABLE_MS, "in"),
            lambda: self._stop("short_stop", SURVIVABLE_MS),
            lambda: self._stop("long_stop", FATAL_MS),
            lambda: self._kill("instant_restart", 0),
            lambda: self._kill("long_death", FATAL_MS),
            self._kill_behind_drop,
            self._rolling_outage,
            *[self._link_down] * self._has_cards,
            self._reset_storm,
            self._stranger,
        ]
        self._random.shuffle(deck)
        return deck

    def flap(self):
        """About half a second of blips and resets on single fabric lanes."""
        for _ in range(6):
            lane = [self._random.choice(FABRIC)]
            if self._random.randrange(3):
                self._filter("blip", "drop", lane, 50, self._way())
            else:
                self._reset(self._victim(), lane)
            sleep_ms(self._random.randrange(60))

    def _way(self):
        return self._random.choice(["in", "out", "both", "both"])

    def _victim(self):
        return self._random.choice(NODES)

    def _some_lanes(self):
        return self._random.sample(FABRIC, self._random.randint(1, 2))

    def _note(self, name, node, lanes, at_most, at_least=None, **details):
        self._cluster.record(
            "fault",
            name=name,
            node=node,
            lanes=list(lanes),
            at_most=at_most,
            at_least=at_least,
            **details,
        )

    def _filter(self, name, action, lanes, duration_ms, direction="both"):
        self._start_filter(name, action, self._victim(), lanes, duration_ms, direction)
        sleep_ms(duration_ms)

    def _start_filter(self, name, action, victim, lanes, duration_ms, direction):
        before = monotonic_ns()
        self._network.filter(action, paths(victim, lanes, direction), duration_ms)
        after = monotonic_ns()
        at_most = [before, after + duration_ms * MS + TIMER_TICK_NS]
        at_least = [after, before + duration_ms * MS - TIMER_TICK_NS] if action == "drop" else None
        self._note(name, victim, lanes, at_most, at_least, direction=direction)

    def _reset(self, victim, lanes):
        before = monotonic_ns()
        count = self._network.reset_connections(victim, lanes)
        self._note("reset", victim, lanes, [before, monotonic_ns()], connections=count)

    def _reset_storm(self):
        victim = self._victim()
        for _ in range(8):
            self._reset(victim, self._random.sample(LANES, self._random.randint(1, len(LANES))))
            sleep_ms(self._random.randrange(40))

    def _rolling_outage(self):
        """Only one lane works at a time, and each breaks soon after the work has moved to it."""
        victim = self._victim()
        for spared in self._random.sample(LANES, len(LANES)):
            lanes = [lane for lane in LANES if lane != spared]
            self._start_filter("rolling_outage", "drop", victim, lanes, 700, self._way())
            sleep_ms(700)

    def _link_down(self):
        victim, lane = self._victim(), self._random.choice(LANES)
        before = monotonic_ns()
        self._network.link_down(victim, lane)
        sleep_ms(500)
        self._network.link_up(victim, lane)
        self._note("link_down", victim, [lane], [before, monotonic_ns() + CARRIER_DELAY_NS])

    def _stop(self, name, duration_ms, victim=None):
        """The victim is a stopped origin and a stopped target at once."""
        victim = self._victim() if victim is None else victim
        before = monotonic_ns()
        self._cluster.stop(victim)
        stopped = monotonic_ns()
        sleep_ms(duration_ms)
        at_least = [stopped, monotonic_ns()]
        self._cluster.resume(victim)
        self._note(name, victim, LANES, [before, monotonic_ns()], at_least, stopped=True)

    def _kill(self, name, down_ms, victim=None):
        victim = victim or self._random.choice(MORTAL)
        before = monotonic_ns()
        self._cluster.kill(victim)
        sleep_ms(down_ms)
        self._cluster.start(victim)
        self._cluster.await_work(victim)
        self._note(name, victim, [], [before, monotonic_ns()])

    def _kill_behind_drop(self):
        """Peers hear no reset, and what they sent to the dead process reaches its replacement."""
        victim = self._random.choice(MORTAL)
        self._start_filter("cover", "drop", victim, LANES, 400, "both")
        sleep_ms(100)
        self._kill("unseen_restart", 0, victim)

    def _stranger(self):
        victim = self._victim()
        before = monotonic_ns()
        for lane in LANES:
            for size in (1, 40, 200, 100_000):
                noise = self._random.randbytes(size)
                with contextlib.suppress(OSError):  # Being hung up on is the right answer.
                    with socket.create_connection((host(victim, lane), PORT), 1) as connection:
                        connection.sendall(noise)
        self._note("stranger", victim, [], [before, monotonic_ns()])
