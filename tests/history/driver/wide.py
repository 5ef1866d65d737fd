"""Episodes that wait until a train has extra streams, and then strike one of its ends."""

import contextlib
import functools
import itertools
import time
from time import monotonic_ns

from checker.wide_coverage import is_a_hit, is_in_full_flow

from .episodes import FATAL_MS, MORTAL, SURVIVABLE_MS, sleep_ms
from .mishaps import Damage
from .network import FABRIC, LANES

# As the client sets them up: nodes that always open extra streams, one that does if they help, and
# one with a single I/O thread.
FORCED, BY_TRIAL, NARROW = (0, 3), 2, 1
WIDE = (*FORCED, BY_TRIAL)
KINDS = ("wide_blocks", "wide_layers")
ORIGIN, TARGET = 0, 1
# Bounds for a run that is going to fail, since not every kind of strike will have hit.
WAIT_S, MOST_TRIES = 8, 10
NEVER_NS = 1  # A moment before every look.
# Streams have a second to close. The rest is for looking.
REST_MS = 2000
# A train goes on for this long after its fault, to meet whatever that left behind.
RECOVERY_MS = 150
INTERRUPTION_MS = 300
# A train that goes by trial runs this long before its fault, whatever it has opened by then.
HEAD_START_MS = 300


class Wide(Damage):
    def __init__(self, network, cluster, seed):
        super().__init__(network, cluster, seed)
        self._errands = itertools.count(1)
        self._kinds = itertools.cycle(KINDS)
        self._end = self._train = self._looks = None

    def first_deck(self):
        """No hang-up has been lost yet, so the targets too must give everything back."""
        return [self._strike("idle", lambda: self._rest("idle"))]

    def deck(self):
        """Every kind of strike once, shuffled. It takes about half a minute."""

        def filtering(name, action, lanes, duration_ms, way="both"):
            return self._strike(name, lambda: self._filter(name, action, lanes, duration_ms, way))

        def stopping(name, duration_ms, end):
            return self._strike(name, lambda: self._stop(name, duration_ms, self._end), end)

        def killing(name, end):
            return self._strike(name, lambda: self._kill(name, 0, self._end), end, MORTAL)

        deck = [
            filtering("drop_in", "drop", self._some_lanes(), 400, "in"),
            filtering("drop_out", "drop", self._some_lanes(), 400, "out"),
            filtering("loss", "lose", self._some_lanes(), 400),
            filtering("refusal", "refuse", self._some_lanes(), 400, "in"),
            filtering("total_blip", "drop", LANES, 50),
            filtering("fabric_outage", "drop", FABRIC, SURVIVABLE_MS),
            filtering("short_outage", "drop", LANES, SURVIVABLE_MS, self._way()),
            filtering("long_outage", "drop", LANES, FATAL_MS, self._way()),
            stopping("stopped_origin", SURVIVABLE_MS, ORIGIN),
            stopping("stopped_target", SURVIVABLE_MS, TARGET),
            stopping("long_stop", FATAL_MS, TARGET),
            killing("killed_origin", ORIGIN),
            killing("killed_target", TARGET),
            self._strike("unseen_restart", self._kill_unseen, TARGET, MORTAL),
            self._strike("link_down", self._link_down),
            self._strike("reset_storm", self._reset_storm),
            self._strike("single_resets", self._reset_busy_connections),
            self._strike("two_trains", self._flap_under_two_trains),
            self._strike("reset()", self._reset_the_train),
            self._strike("revoke()", self._revoke_its_region),
            self._strike("trickle", lambda: self._rest("trickle")),
            self._narrow_trains,
            self._under_trials(self._flap_twice),
            self._under_trials(self._reset_busy_connections),
            self._under_trials(lambda: self._filter("short_outage", "drop", LANES, SURVIVABLE_MS)),
            self._under_trials(lambda: self._kill("killed_origin", 0, BY_TRIAL)),
        ]
        self._random.shuffle(deck)
        return deck

    def last_deck(self):
        """Damage comes last, as ever. Then everything must be given back."""
        ways = {"damaged_requests": "requests", "damaged_answers": "answers"}
        return [
            *(self._strike(n, functools.partial(self._flip, n, way)) for n, way in ways.items()),
            self._strike("idle", lambda: self._rest("idle")),
        ]

    def _victim(self):
        return self._end

    def _strike(self, name, fault, end=None, among=WIDE):
        def episode():
            at = self._random.choice([ORIGIN, TARGET]) if end is None else end
            pairs = [pair for pair in itertools.product(FORCED, WIDE) if len(set(pair)) == 2]
            pair = self._random.choice([pair for pair in pairs if pair[at] in among])
            self._end = pair[at]
            with self._running(*pair, next(self._kinds)):
                for _ in range(MOST_TRIES):
                    if not self._misses(name, fault):
                        break
                    self._order("train")
                sleep_ms(RECOVERY_MS)

        return episode

    def _misses(self, name, fault):
        """Whether the streams that it waited for had gone by the time of the fault.

        That is judged either way. One that takes effect later than it begins returns when that was.
        """
        origin, target, kind = self._train
        with self._cluster.following(origin, "widths") as self._looks:
            until = time.monotonic() + WAIT_S
            while not (flowing := _flowing(self._looks()[-2:])) and time.monotonic() < until:
                time.sleep(0.002)
            since_ns = monotonic_ns()
            moment_ns = fault() or since_ns
            self._cluster.record(
                "strike", name=name, moment_ns=moment_ns, origin=origin, target=target, kind=kind
            )
            return flowing and not self._had_streams(name, moment_ns)

    def _had_streams(self, name, moment_ns):
        earlier = [look for look in self._looks() if look["at_ns"] < moment_ns]
        return bool(earlier) and is_a_hit(name, earlier[-1]["wide"])

    @contextlib.contextmanager
    def _running(self, origin, target, kind):
        self._train = origin, target, kind
        self._order("train")
        yield
        self._order("")

    def _order(self, what, train=None):
        name = "-".join(map(str, train or self._train))
        self._cluster.announce(f"{name}.errand", what and f"{next(self._errands)} {what}")

    def _obeyed(self, what):
        """Gives the order, and returns when the origin carried it out, and on which stream."""
        with self._cluster.following(self._train[0], "obeyed") as answers:
            self._order(what)
            until = time.monotonic() + FATAL_MS / 1000
            while not answers() and time.monotonic() < until:
                time.sleep(0.002)
            if not answers():
                return NEVER_NS, None
            return answers()[0]["at_ns"], answers()[0]["stream"]

    def _reset_the_train(self):
        """It misses if it cancels nothing. The backlog may have run out since the last look."""
        with self._cluster.following(self._train[0], "done") as outcomes:
            moment_ns, stream = self._obeyed("reset")
            sleep_ms(INTERRUPTION_MS)
            failed = [d for d in outcomes() if d["stream"] == stream and d["code"] != "ok"]
        cancelled = failed and failed[0].get("cause", failed[0]["code"]) == "cancelled"
        return moment_ns if cancelled else NEVER_NS

    def _revoke_its_region(self):
        moment_ns, _ = self._obeyed("revoke")
        sleep_ms(INTERRUPTION_MS)
        return moment_ns

    def _rest(self, name):
        """It is cut short if the streams have gone anyway, since then it shows nothing."""
        since_ns, _ = self._obeyed("" if name == "idle" else name)
        sleep_ms(50)
        moment_ns = NEVER_NS if since_ns == NEVER_NS else monotonic_ns()
        if self._had_streams(name, moment_ns):
            sleep_ms(REST_MS)
            self._cluster.record("rest", since_ns=since_ns)
        return moment_ns

    def _narrow_trains(self):
        forced = self._random.choice(FORCED)
        for origin, target in (BY_TRIAL, NARROW), (NARROW, BY_TRIAL), (forced, NARROW):
            with self._running(origin, target, KINDS[0]):
                sleep_ms(600)

    def _under_trials(self, fault):
        """Streams come and go as they are tried, if there are idle cores. So none are demanded."""

        def episode():
            self._end = BY_TRIAL
            with self._running(BY_TRIAL, self._random.choice(FORCED), KINDS[0]):
                sleep_ms(HEAD_START_MS)
                fault()
                sleep_ms(RECOVERY_MS)

        return episode

    def _flap_twice(self):
        for _ in range(2):
            self.flap()

    def _flap_under_two_trains(self):
        """The second comes the other way, so that both ends' threads have to be shared out anew."""
        origin, target, _ = self._train
        self._order("train", (target, origin, KINDS[0]))
        self._flap_twice()
        self._order("", (target, origin, KINDS[0]))

    def _kill_unseen(self):
        self._start_filter("cover", "drop", self._end, LANES, 400, "both")
        sleep_ms(100)
        self._kill("unseen_restart", 0, self._end)

    def _reset_busy_connections(self):
        """One at a time, so that a lane loses now an extra stream and now its own connection."""
        origin, target, _ = self._train
        for _ in range(6):
            lane, before = self._random.choice(FABRIC), monotonic_ns()
            count = self._network.reset_busy_connection(origin, target, lane, self._random.random())
            self._note("reset", origin, [lane], [before, monotonic_ns()], connections=count)
            sleep_ms(self._random.randrange(100))

    def _flip(self, name, way):
        with self._damaging(name, self._end, [f"small_{way}", f"large_{way}"]):
            sleep_ms(1000)


def _flowing(looks):
    return looks and all(any(map(is_in_full_flow, look["wide"])) for look in looks)
