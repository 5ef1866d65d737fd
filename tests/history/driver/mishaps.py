"""Episodes that need more than a broken lane. They follow the others, with dice of their own."""

import contextlib
import functools
from time import monotonic_ns

from . import damage
from .episodes import CARRIER_DELAY_NS, FATAL_MS, MORTAL, MS, SURVIVABLE_MS, TIMER_TICK_NS
from .episodes import Episodes, paths, sleep_ms
from .network import FABRIC, FALLBACK, LANES, NODES, PORT, address

NEW_PORT, NEIGHBOURS_PORT = PORT + 1, PORT + 2
FLIPS_PER_SECOND = 80
# Just before the deadline. The drop outlasts a second deadline that counts from there.
LATE_RESET_MS, DEAFNESS_MS = 1900, 4500


class Mishaps(Episodes):
    def deck(self):
        deck = [
            lambda: self._filter("lost_answers", "mute", LANES, FATAL_MS),
            self._silent_fabric,
            self._silent_fabric,
            self._neighbour,
            self._unequal_lanes,
            self._pulled_cable,
            self._hoard,
            self._deaf_target,
        ]
        self._random.shuffle(deck)
        return deck

    def _silent_fabric(self):
        """New connections have small buffers, so that the next trains fill them in mid-frame."""
        victim = self._victim()
        self._reset(victim, FABRIC)
        sleep_ms(150)
        self._lose_fabric("silent_fabric", victim, SURVIVABLE_MS)

    def _lose_fabric(self, name, victim, duration_ms):
        before = monotonic_ns()
        self._network.lose_fabric(victim, duration_ms)
        after, lasts_ns = monotonic_ns(), duration_ms * MS
        at_most = [before, after + lasts_ns + TIMER_TICK_NS]
        self._note(name, victim, FABRIC, at_most, [after, before + lasts_ns - TIMER_TICK_NS])
        sleep_ms(duration_ms)

    @contextlib.contextmanager
    def _announcing(self, errand, victim):
        self._cluster.announce(errand, victim)
        yield
        self._cluster.announce(errand, "")

    def _asking_about(self, victim):
        return self._announcing("ask-about", victim)

    def _hoard(self):
        """Node 0 queues huge puts for a peer that is cut off."""
        victim = self._random.choice(NODES[1:])
        self._start_filter("hoard", "drop", victim, LANES, SURVIVABLE_MS, "both")
        with self._announcing("hoard-for", victim):
            sleep_ms(SURVIVABLE_MS - 200)
        sleep_ms(200)

    def _deaf_target(self):
        """It hears nobody, but is heard. At the last moment it loses connections.

        That gives it news to send unasked, which is no sign that it could answer. Not every
        connection is missed, so the endpoints lose one lane and then another.
        """
        victim, start = self._victim(), monotonic_ns()
        self._start_filter("deaf_target", "drop", victim, LANES, DEAFNESS_MS, "in")
        sleep_ms(max(0, LATE_RESET_MS - (monotonic_ns() - start) / MS))
        for lane in self._random.sample(FABRIC, 2):
            before = monotonic_ns()
            count = self._network.reset_accepted_connections(victim, lane)
            self._note("late_reset", victim, [lane], [before, monotonic_ns()], connections=count)
        sleep_ms(DEAFNESS_MS - LATE_RESET_MS)

    def _pulled_cable(self):
        victim, lane = self._victim(), self._random.choice(FABRIC)
        before = monotonic_ns()
        self._network.cable(victim, lane, plugged=False)
        pulled = monotonic_ns()
        sleep_ms(3000)
        at_least = [pulled, monotonic_ns()]
        self._network.cable(victim, lane, plugged=True)
        at_most = [before, monotonic_ns() + CARRIER_DELAY_NS]
        self._note("pulled_cable", victim, [lane], at_most, at_least)

    def _neighbour(self):
        """The victim comes back with only its first port. Another node has two of the others."""
        victim, taken = self._random.choice(MORTAL), (self._random.choice(FABRIC[1:]), FALLBACK)
        before = monotonic_ns()
        self._cluster.kill(victim)
        ports = {lane: PORT if lane in taken else NEIGHBOURS_PORT for lane in LANES}
        with self._cluster.neighbour(victim, address(victim, ports)), self._asking_about(victim):
            sleep_ms(200)
            self._cluster.start(victim, {lane: NEW_PORT if lane else PORT for lane in LANES})
            self._cluster.await_work(victim)
            for _ in range(3):
                sleep_ms(300)
                self._leave_only_the_neighbour(victim, 300)
            sleep_ms(300)
        self._kill("moving_back", 0, victim)
        self._note("neighbour", victim, LANES[1:], [before, monotonic_ns()])

    def _leave_only_the_neighbour(self, victim, duration_ms):
        """Peers may have learnt the new ports, so those are cut too."""
        before = monotonic_ns()
        self._network.filter("drop", paths(victim, [0]), duration_ms)
        self._network.filter("spare_port", paths(victim, LANES), duration_ms)
        after, lasts_ns = monotonic_ns(), duration_ms * MS
        at_most = [before, after + lasts_ns + TIMER_TICK_NS]
        alone = [after, before + lasts_ns - TIMER_TICK_NS]
        self._note("only_the_neighbour", victim, [0], at_most, neighbour_alone=alone)
        sleep_ms(duration_ms)

    def _unequal_lanes(self):
        """The victim comes back with one lane fewer, in another order. Then its fabric is lost."""
        victim, lane = self._random.choice(MORTAL), self._random.choice(FABRIC[1:])
        ports = dict.fromkeys(self._random.choice([(0, lane, FALLBACK), (0, FALLBACK, lane)]), PORT)
        before = monotonic_ns()
        self._cluster.kill(victim)
        self._cluster.announce(f"{victim}.address", address(victim, ports))
        self._cluster.start(victim, ports)
        self._cluster.await_work(victim)
        sleep_ms(700)
        self._lose_fabric("unequal_fabric_outage", victim, 2400)
        self._cluster.announce(f"{victim}.address", address(victim))
        self._kill("moving_back", 0, victim)
        missing = [each for each in LANES if each not in ports]
        self._note("unequal_lanes", victim, missing, [before, monotonic_ns()])


class Damage(Mishaps):
    """Comes last: until then no node may count any damage at all."""

    def deck(self):
        deck = [functools.partial(self._damage_only, packets) for packets in damage.PACKETS]
        deck += [self._damage_while_flapping, self._damage_on_the_fallback]
        self._random.shuffle(deck)
        return deck

    def _damage_only(self, packets):
        with self._damaging(f"damaged_{packets}", self._victim(), [packets]):
            sleep_ms(1200)

    def _damage_while_flapping(self):
        victim = self._victim()
        with self._damaging("damage_while_flapping", victim), self._asking_about(victim):
            for _ in range(4):
                self.flap()

    def _damage_on_the_fallback(self):
        victim = self._victim()
        with self._damaging("damage_on_the_fallback", victim):
            self._lose_fabric("silent_fabric", victim, SURVIVABLE_MS)

    @contextlib.contextmanager
    def _damaging(self, name, victim, packets=damage.PACKETS):
        """It is noted as breaking no lane, so it excuses no failure."""
        before = monotonic_ns()
        damage.begin(self._random, paths(victim, LANES), packets, FLIPS_PER_SECOND // len(packets))
        yield
        hits = damage.end()
        self._note(name, victim, [], [before, monotonic_ns()], hits=hits)
