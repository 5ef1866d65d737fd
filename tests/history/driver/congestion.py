"""Episodes on links that carry less than the clients' trains want."""

import contextlib
import itertools
from time import monotonic_ns

from .episodes import FATAL_MS, MORTAL, SURVIVABLE_MS, Episodes, sleep_ms
from .network import FABRIC, LANES, NODES

LANE_MBIT_S = 200
SLOW_NODE, SLOW_LANE, SLOW_MBIT_S = 1, 2, 10
SQUEEZED_MBIT_S = 2

CONVOY_ENDPOINTS = 12
# Most of what even the slow node's link has left for trains.
HAULS_PER_SECOND = 10
# A train that kept the link for this long would send far more than is its due.
ROUND_MS = 6000
# From each of three nodes.
SIEGE_ENDPOINTS, SIEGE_MS = 32, 45_000


def usual_mbit_s(node, lane):
    return SLOW_MBIT_S if (node, lane) == (SLOW_NODE, SLOW_LANE) else LANE_MBIT_S


def shape(network):
    for node, lane in itertools.product(NODES, LANES):
        network.shape(node, lane, usual_mbit_s(node, lane))


class Congestion(Episodes):
    def __init__(self, network, cluster, seed):
        super().__init__(network, cluster, seed)
        self._orders = itertools.count(1)

    def deck(self, short=False):
        """Every kind of episode once, shuffled. It takes about a minute.

        A long run ends with the siege, and calls that off. A short one has a convoy to call off.
        """
        deck = [
            lambda: self._filter("drop", "drop", self._some_lanes(), 1000, self._way()),
            lambda: self._filter("loss", "lose", self._some_lanes(), 1000),
            lambda: self._filter("fabric_outage", "drop", FABRIC, FATAL_MS),
            lambda: self._filter("short_outage", "drop", LANES, SURVIVABLE_MS, self._way()),
            lambda: self._stop("short_stop", SURVIVABLE_MS),
            self._kill_behind_drop,
            self._reset_storm,
            self._squeeze,
            self._stop_the_sender_and_kill_it,
            self._cut_off_the_sender,
            self._call_off_a_convoy if short else self._lose_the_target,
        ]
        self._random.shuffle(deck)
        return deck

    def siege(self):
        target = self._victim()
        with self._convoy([node for node in NODES if node != target], target, SIEGE_ENDPOINTS):
            sleep_ms(SIEGE_MS)

    def mute_a_sender(self):
        """Its targets can still send it news, but that answers nothing that it asks."""
        sender = self._victim()
        with self._convoy([sender], self._other_than(sender)):
            sleep_ms(1000)
            self._start_filter("long_outage", "drop", sender, LANES, FATAL_MS, "out")
            sleep_ms(FATAL_MS)

    def _squeeze(self):
        """A lane all but stops in mid-train, so what it holds arrives after its copies."""
        victim, lane = self._victim(), self._random.choice(FABRIC)
        before = monotonic_ns()
        self._network.shape(victim, lane, SQUEEZED_MBIT_S)
        sleep_ms(1500)
        self._network.shape(victim, lane, usual_mbit_s(victim, lane))
        self._note("squeeze", victim, [], [before, monotonic_ns()])

    def _stop_the_sender_and_kill_it(self):
        """Each time, its convoy is moving."""
        sender = self._random.choice(MORTAL)
        with self._convoy([sender], self._other_than(sender)):
            self._cluster.await_hauls(sender, HAULS_PER_SECOND)
            sleep_ms(ROUND_MS)
            self._stop_for_long(sender)
            self._cluster.await_hauls(sender, HAULS_PER_SECOND)
            self._kill_for_long(sender)

    def _cut_off_the_sender(self):
        sender = self._victim()
        with self._convoy([sender], self._other_than(sender)):
            self._cluster.await_hauls(sender, HAULS_PER_SECOND)
            self._cut_off(sender)

    def _call_off_a_convoy(self):
        sender, target = self._random.sample(NODES, 2)
        for _ in range(3):
            with self._convoy([sender], target):
                sleep_ms(600)

    def _lose_the_target(self):
        target = self._random.choice(MORTAL)
        with self._convoy([self._other_than(target)], target):
            sleep_ms(1000)
            self._random.choice([self._cut_off, self._stop_for_long, self._kill_for_long])(target)

    def _cut_off(self, victim):
        self._start_filter("long_outage", "drop", victim, LANES, FATAL_MS, self._way())
        sleep_ms(FATAL_MS)

    def _stop_for_long(self, victim):
        self._stop("long_stop", FATAL_MS, victim)

    def _kill_for_long(self, victim):
        self._kill("long_death", FATAL_MS, victim)

    def _other_than(self, node):
        return self._random.choice([other for other in NODES if other != node])

    @contextlib.contextmanager
    def _convoy(self, senders, target, endpoints=CONVOY_ENDPOINTS):
        """It is load and no fault, so it excuses nothing."""
        since_ns, order = monotonic_ns(), f"{next(self._orders)} {target} {endpoints}"
        for sender in senders:
            self._cluster.announce(f"{sender}.convoy", order)
        yield
        for sender in senders:
            self._cluster.announce(f"{sender}.convoy", "")
        self._cluster.record("convoy", since_ns=since_ns, senders=senders, target=target)
