"""Episodes for a node whose only I/O thread always has work waiting. It is the victim of all."""

import functools
import math
from time import monotonic, monotonic_ns

from .episodes import FATAL_MS, SURVIVABLE_MS, Episodes, sleep_ms
from .network import FABRIC, LANES, NODES

SATURATED_NODE = 0
CROWD_ENDPOINTS = 48  # To each peer.
GATHERING_MS = 4000  # The client adds an endpoint every 50 ms.
FIRST_BATCH = 256  # Light on any machine, so that no limit is broken before the sizing.
BATCHES_OUTSTANDING = 2  # On each endpoint.
MEAN_BATCH_MS = 160  # The slowest then takes about 250.
SIZINGS = 5
SETTLING_MS, COUNTING_MS = 300, 700
CALM_MS = 1500
RECOVERY_MS = 500


def crowd(slowdown):
    """Handshakes cost the same with any batch, so only a smaller crowd lightens them."""
    return math.ceil(CROWD_ENDPOINTS / slowdown)


class Saturation(Episodes):
    def deck(self):
        """It takes about half a minute."""
        deck = [functools.partial(self._silent_fabric, way) for way in ("in", "out", "both") * 3]
        deck += [
            lambda: self._outage("short_outage", LANES, SURVIVABLE_MS, self._way()),
            lambda: self._outage("long_outage", LANES, FATAL_MS, self._way()),
        ]
        self._random.shuffle(deck)
        return deck

    def size_batches(self, endpoints):
        """The crowd is a closed loop, so with a fixed batch its waits would measure the machine.

        A batch has a fixed cost too, so each round falls short of the aim and never beyond it.
        """
        outstanding = (len(NODES) - 1) * endpoints * BATCHES_OUTSTANDING
        puts, aim_per_second = FIRST_BATCH, outstanding * 1000 / MEAN_BATCH_MS
        for _ in range(SIZINGS):
            puts = math.ceil(puts * self._batches_per_second() / aim_per_second) or 1
            self._cluster.announce("batch", puts)
            sleep_ms(SETTLING_MS)
        return puts

    def calm(self):
        """The control: what the load does with no fault, and how busy it keeps the thread."""
        since_ns, busiest_ns = monotonic_ns(), self._cluster.busiest_thread(SATURATED_NODE)
        sleep_ms(CALM_MS)
        ran_ns, at_least = busiest_ns(), [since_ns, monotonic_ns()]
        self._cluster.record("calm", node=SATURATED_NODE, at_least=at_least, ran_ns=ran_ns)

    def _batches_per_second(self):
        with self._cluster.following(SATURATED_NODE, "issue") as issues:
            since = monotonic()
            sleep_ms(COUNTING_MS)
            seconds = monotonic() - since
            return sum(issue["what"] == "scatter" for issue in issues()) / seconds

    def _victim(self):
        return SATURATED_NODE

    def _silent_fabric(self, direction):
        """A blip comes first. Lanes that have all just been late are what congestion looks like."""
        self._filter("fabric_blip", "drop", FABRIC, 50)
        sleep_ms(200)
        self._outage("silent_fabric", FABRIC, SURVIVABLE_MS, direction)

    def _outage(self, name, lanes, duration_ms, direction):
        self._filter(name, "drop", lanes, duration_ms, direction)
        sleep_ms(RECOVERY_MS)
