"""When each pair of nodes could, and could not, talk; and when each process could run."""

import bisect
import functools
import itertools
import math

from .history import MS, SECOND

LANES = range(4)
FABRIC = [0, 1, 2]
# Two seconds, and what the clocks may drift in them.
EXPIRY_NS = 2070 * MS
# For so long a silent lane may still lead to the old process: for work, and for a reset.
LOST_NS, LOST_TO_A_RESET_NS = 2 * SECOND, 1500 * MS


class Spans:
    """A set of moments."""

    def __init__(self, spans=()):
        self.spans = []
        for start, end in sorted(map(tuple, spans)):
            if self.spans and start <= self.spans[-1][1]:
                self.spans[-1] = (self.spans[-1][0], max(end, self.spans[-1][1]))
            elif start < end:
                self.spans.append((start, end))
        self._ends = [end for _, end in self.spans]

    def __or__(self, other):
        return Spans(self.spans + other.spans)

    def __and__(self, other):
        return Spans(part for span in self.spans for part in other.clip(*span))

    def __invert__(self):
        edges = [-math.inf, *(edge for span in self.spans for edge in span), math.inf]
        return Spans(zip(edges[::2], edges[1::2]))

    def meeting(self, start, end):
        index = bisect.bisect_right(self._ends, start)
        while index < len(self.spans) and self.spans[index][0] < end:
            yield self.spans[index]
            index += 1

    def clip(self, start, end):
        return [(max(start, first), min(end, last)) for first, last in self.meeting(start, end)]

    def within(self, start, end):
        """How much of the time from `start` to `end` is in the set."""
        return sum(last - first for first, last in self.clip(start, end))


class Timeline:
    def __init__(self, history):
        self._faults = history.records["fault"]
        self._lives = list(history.lives.values())
        self._congested = history.congested

    def lives_of(self, node):
        return [life for life in self._lives if life.node == node]

    @functools.cache
    def held_up(self, life):
        """When the process was stopped, or one of its threads waited long for a core."""
        return Spans(life.gaps) | self._stopped(life.node)

    @functools.cache
    def either_held_up(self, life, target):
        return self.held_up(life) | self._gaps(target)

    @functools.cache
    def maybe_unreachable(self, life, target):
        """When no lane from `life` to `target` need have worked.

        That includes gaps in scheduling, but not a SIGSTOP of the origin, which must not count.
        """
        faults = [f for f in self._between(life.node, target) if not f.stopped]
        lanes = [Spans(f.at_most for f in faults if lane in f.lanes) for lane in LANES]
        stops = Spans((start - SECOND // 20, end) for start, end in self._stopped(life.node).spans)
        own_gaps = Spans(life.gaps) & ~stops
        absent = self._stopped(target) | self._gaps(target) | self._maybe_dead(target)
        return functools.reduce(Spans.__and__, lanes) | absent | own_gaps

    @functools.cache
    def maybe_without_a_fabric(self, origin, target):
        """When, by the driver's doing, the fallback was the most that need have worked."""
        faults = [f for f in self._between(origin, target) if f.node == target or not f.stopped]
        lanes = [Spans(f.at_most for f in faults if lane in f.lanes) for lane in FABRIC]
        return functools.reduce(Spans.__and__, lanes) | self._maybe_dead(target)

    @functools.cache
    def surely_unreachable(self, origin, target):
        """When nothing that `origin` sends can be answered by `target`."""
        total = Spans(
            fault.at_least
            for fault in self._between(origin, target)
            if fault.at_least and len(fault.lanes) == len(LANES)
            if fault.node == target or not fault.stopped
        )
        return total | ~Spans((life.start.at_ns, life.end.at_ns) for life in self.lives_of(target))

    @functools.cache
    def expiring(self, stream):
        """When promise 9 lets a reset, and so all behind it, wait for old writes to expire.

        Work must have failed that had been issued to a process which then died before a reset had
        succeeded. On congested links, the time for which that work had been queueing is added.
        """
        spans, doubts = [], []
        for step in stream.steps:
            if step.issue.what == "reset":
                ends = [end_ns for life, end_ns in doubts if life.end.since_ns < step.done_ns]
                spans += [(step.issue.at_ns, min(end_ns, step.done_ns)) for end_ns in ends]
                doubts = [] if step.ok else doubts
            elif step.done and not step.ok:
                queueing_ns = step.done_ns - step.issue.at_ns if self._congested else 0
                doubts.append((step.window.life, step.done_ns + EXPIRY_NS + queueing_ns))
        return Spans(spans)

    def unsure_of_a_death(self, step):
        """When promise 7 lets a step wait for a dead process, since one of its lanes is silent.

        It may wait behind earlier steps, but not for later ones. A lane at which the target
        refuses is not silent.
        """
        stream = step.stream
        waits = [span for at, span in self._waits_for_the_dead(stream) if at <= step.issue.step]
        return Spans(waits) & Spans(
            fault.at_most
            for fault in self._between(stream.life.node, stream.target)
            if fault.lanes and not (fault.name.endswith("refusal") and fault.node == stream.target)
        )

    @functools.cache
    def _waits_for_the_dead(self, stream):
        """Once the endpoint has reported a process's restart, it has no reason to wait again."""
        waits, reported_ns = [], {}
        for step in stream.steps:
            if step.done and step.done.code == "peer_restarted":
                reported_ns.setdefault(step.window.life, step.done_ns)
            if step.window.life.end.since_ns >= step.done_ns:
                continue
            lives = self.lives_of(stream.target)
            ended = [life for life in lives if life.end.since_ns < step.issue.at_ns]
            awaited = max([step.window.life, *ended], key=lambda life: life.number)
            death = awaited.end
            if step.issue.at_ns < reported_ns.get(awaited, math.inf):
                limit_ns = LOST_TO_A_RESET_NS if step.issue.what == "reset" else LOST_NS
                since_ns = max(step.issue.at_ns, step.window.life.end.since_ns)
                lost_ns = max(step.issue.at_ns, death.at_ns) + limit_ns
                waits.append((step.issue.step, (since_ns, min(lost_ns, step.done_ns))))
        return waits

    def outages(self, step):
        """The stretches of a step's wait in which its target was surely unreachable.

        With each come the answers that the origin read from it even so: when, and on which socket.
        A fault stops new requests at once. But what was asked or answered before it may still be
        in a queue, and each such answer is progress, from which the promise counts afresh.
        """
        reads = self._reads(step.life, step.stream.target)
        unreachable = self.surely_unreachable(step.life.node, step.stream.target)
        for first, last in unreachable.clip(step.issue.at_ns, step.done_ns):
            inside = reads[bisect.bisect(reads, (first,)) : bisect.bisect(reads, (last,))]
            answers = [(max(first, at - unasked), socket) for at, unasked, socket in inside]
            yield first, last, sorted(answers)

    def silences(self, step):
        """The stretches of a step's wait in which no lane to its target worked."""
        for first, last, answers in self.outages(step):
            yield from itertools.pairwise([first, *(at_ns for at_ns, _ in answers), last])

    @functools.cache
    def _reads(self, life, target):
        """When, at the earliest, `life` read new bytes from `target`, how unasked, and where.

        "Unasked" is how long the target had run without reading when it last wrote. Only an answer
        shows that a lane works, so that time is to be taken off: talking unasked gains nothing.
        """
        written_ns, unasked_ns = [-math.inf], [0]
        for speaker in self.lives_of(target):
            asked_ns = speaker.start.at_ns
            for look in speaker.traffic:
                if look.asked >> life.node & 1:
                    asked_ns = look.at_ns
                if look.answered >> life.node & 1:
                    span = asked_ns, max(asked_ns, look.since_ns)
                    written_ns.append(look.since_ns)
                    unasked_ns.append(span[1] - span[0] - self.held_up(speaker).within(*span))
        return [
            (look.since_ns, unasked_ns[bisect.bisect(written_ns, look.at_ns) - 1], socket)
            for look in life.traffic
            for peer, socket in look.heard
            if peer == target
        ]

    @functools.cache
    def disturbed(self, origin, target):
        faults = Spans(fault.at_most for fault in self._between(origin, target))
        return faults | self._maybe_dead(target)

    def _between(self, origin, target):
        return [fault for fault in self._faults if fault.node in (origin, target)]

    def _stopped(self, node):
        return Spans(f.at_most for f in self._faults if f.stopped and f.node == node)

    def _gaps(self, node):
        return Spans(gap for life in self.lives_of(node) for gap in life.gaps)

    def _maybe_dead(self, node):
        lives = [life for life in self.lives_of(node) if life.listening]
        return ~Spans((life.listening.at_ns, life.end.since_ns) for life in lives)
