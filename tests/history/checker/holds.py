"""Rules about trains that take turns on a full link.

A node's word that an endpoint is held excuses that endpoint's wait. So the word is checked here:
against the other end's, against what the endpoint had to send, and against what was seen to move.
"""

import bisect
import itertools
from collections import defaultdict

from .health import FOR_EVER_NS, bystander_ns, running_ns
from .history import BY_TARGET, MS, SECOND, TRAIN_KINDS
from .outcomes import LATENESS_NS
from .rules import Promise, rule
from .timeline import Timeline

MIB = 1 << 20
# A turn is 32 MiB in each of a train's two lines, and 8 MiB more may be in flight.
TURN_BYTES = (2 * 32 + 8) * MIB
# A lapse of 100 ms, a probe within 150 ms, 750 ms for TCP to get it through, and then one block.
IDLE_LINE_NS = 1500 * MS
# One block among twenty trains takes a second. TCP may cost 750 ms on the way there and back.
UNEXPLAINED_NS = 3 * SECOND
# These never have more than one block of bulk work outstanding.
SMALL_KINDS = ("lone_blocks", "tally", "contention", "churn")


def size(step):
    return step.issue.bytes or 0


def trains(history):
    return [stream for stream in history.streams.values() if stream.kind in TRAIN_KINDS]


def standstills(stream):
    """Each step, and the time for which it was its endpoint's oldest."""
    start_ns = 0
    for step in stream.steps:
        start_ns = max(start_ns, step.issue.at_ns)
        end_ns = min(step.done_ns, stream.life.end.since_ns)
        if start_ns < end_ns:
            yield step, start_ns, end_ns
            start_ns = end_ns


def unbroken_holds(stream):
    """Who held the endpoint, from when and until when, with certainly no break."""
    runs = []
    for earlier, hold in itertools.pairwise(stream.holds):
        follows = hold.before is earlier.look and hold.by == earlier.by
        if follows and hold.for_ns >= hold.look.since_ns - earlier.look.at_ns:
            if not runs or runs[-1][-1] is not earlier:
                runs.append([earlier])
            runs[-1].append(hold)
    return [(run[0].by, run[0].look.at_ns, run[-1].look.since_ns) for run in runs]


def _troubled(timeline, stream):
    """When one of the endpoint's own two nodes had a fault, or no core. Not when a third had."""
    disturbed = timeline.disturbed(stream.life.node, stream.target)
    return disturbed | timeline.either_held_up(stream.life, stream.target)


@rule(Promise.HOLDS, timed=True)
def a_train_that_stands_still_is_shown_as_held(history):
    timeline = Timeline(history)
    for stream in trains(history):
        excused = _troubled(timeline, stream) | timeline.maybe_held(stream)
        for step, start_ns, end_ns in standstills(stream):
            if (waited_ns := running_ns(excused, start_ns, end_ns)) > UNEXPLAINED_NS:
                yield f"stood still for {waited_ns // MS} ms, and was not held: {step}"


@rule(Promise.HOLDS, timed=True)
def a_target_shows_whom_it_holds(history):
    timeline = Timeline(history)
    for stream in (stream for stream in history.streams.values() if stream.holds):
        looks = [look for life in timeline.lives_of(stream.target) for look in life.looks]
        shown = [look.at_ns for look in looks if look.holding >> stream.life.node & 1]
        troubled = _troubled(timeline, stream)
        for by, first_ns, last_ns in unbroken_holds(stream):
            for start_ns, end_ns in _between(shown, first_ns, last_ns) if by == BY_TARGET else []:
                if running_ns(troubled, start_ns, end_ns) > IDLE_LINE_NS:
                    yield f"{stream} was held from {start_ns} to {end_ns}, unknown to its target"


def _beginnings(history):
    """Each hold that the look before it did not show, and whose it is."""
    for stream in history.streams.values():
        for earlier, hold in itertools.pairwise([None, *stream.holds]):
            if not (earlier and hold.before is earlier.look):
                yield stream, hold


@rule(Promise.HOLDS)
def holds_are_counted(history):
    begun = defaultdict(int)
    for stream, hold in _beginnings(history):
        begun[stream.life] += hold.look.at_ns < stream.life.counters.since_ns
    for life, count in begun.items():
        if life.counters.holds < count:
            yield f"life {life.number} showed {count} holds, and counted {life.counters.holds}"


@rule(Promise.HOLDS, timed=True)
def a_hold_claims_no_time_from_before_it(history):
    timeline = Timeline(history)
    for stream, hold in _beginnings(history):
        held_up, claimed_ns = timeline.held_up(stream.life), hold.look.at_ns - hold.for_ns
        if running_ns(held_up, claimed_ns, hold.before.since_ns) > LATENESS_NS:
            yield f"{stream} was not held at {hold.before.since_ns}, but later said so: {hold}"


def _holds_and_their_trains(history):
    """Each hold, whose it is, and the last step before it that could make a train, if any.

    A probe's endpoint has a train only while one of its long poisoned puts is outstanding.
    """
    for stream in (stream for stream in history.streams.values() if stream.holds):
        steps = [] if stream.kind in SMALL_KINDS else stream.steps
        bulky = [step for step in steps if stream.kind != "probes" or step.issue.astride]
        for hold in stream.holds:
            issued = bisect.bisect(bulky, hold.look.at_ns, key=lambda step: step.issue.at_ns)
            yield stream, hold, bulky[issued - 1] if issued else None


@rule(Promise.HOLDS)
def only_a_train_is_held(history):
    for stream, hold, last in _holds_and_their_trains(history):
        if not last:
            yield f"{stream} had no train: {hold}"


def _holds_outlasting_their_trains(history, limit_ns):
    timeline = Timeline(history)
    for stream, hold, last in _holds_and_their_trains(history):
        if last and last.done_ns < hold.look.since_ns:
            held_up = timeline.held_up(stream.life)
            if running_ns(held_up, last.done_ns, hold.look.since_ns) > limit_ns:
                yield f"{stream} had had no train since {last.done_ns}: {hold}"


@rule(Promise.HOLDS, timed=True)
def a_hold_ends_with_its_train(history):
    yield from _holds_outlasting_their_trains(history, LATENESS_NS)


@rule(Promise.HOLDS)
def no_hold_outlasts_its_train_for_ever(history):
    yield from _holds_outlasting_their_trains(history, FOR_EVER_NS)


def _between(moments, first_ns, last_ns):
    """Cuts a span at those of the sorted moments that are in it."""
    inside = moments[bisect.bisect(moments, first_ns) : bisect.bisect(moments, last_ns)]
    return itertools.pairwise([first_ns, *inside, last_ns])


def deliveries(history):
    """For the line into each node and the line out of it, when a train completed a step."""
    into, out_of = defaultdict(list), defaultdict(list)
    for stream in trains(history):
        moments = [s.done_ns for s in stream.steps if s.ok and (size(s) or s.issue.batch)]
        into[stream.target] += moments
        out_of[stream.life.node] += moments
    return [{node: sorted(each) for node, each in lines.items()} for lines in (into, out_of)]


def _holds_in_idle_lines(history, limit_ns):
    timeline = Timeline(history)
    into, out_of = deliveries(history)
    for stream in (stream for stream in history.streams.values() if stream.holds):
        troubled = _troubled(timeline, stream)
        for by, first_ns, last_ns in unbroken_holds(stream):
            line = into.get(stream.target) if by == BY_TARGET else out_of.get(stream.life.node)
            for start_ns, end_ns in _between(line or [], first_ns, last_ns):
                if (waited_ns := running_ns(troubled, start_ns, end_ns)) > limit_ns:
                    yield f"{stream} was held {waited_ns // MS} ms from {start_ns} in an idle line"


@rule(Promise.HOLDS, timed=True)
def a_train_waits_only_for_trains_that_move(history):
    """So a sender that stalls in its turn holds up nobody, and holds form no cycle."""
    yield from _holds_in_idle_lines(history, IDLE_LINE_NS)


@rule(Promise.HOLDS)
def no_train_waits_for_ever_in_an_idle_line(history):
    """A hold excuses any wait, so without this an untimed run would not call a stuck one a hang."""
    yield from _holds_in_idle_lines(history, FOR_EVER_NS)


def overtakings(history):
    """For each long standstill, the most bytes that any one sibling completed meanwhile.

    Siblings are endpoints between the same two processes, and so stand in the same two lines.
    """
    families = defaultdict(list)
    for stream in trains(history):
        families[stream.life, stream.target].append(stream)
    for family in families.values():
        done = sorted(
            (step.done_ns, index, size(step))
            for index, stream in enumerate(family)
            for step in stream.steps
            if step.ok
        )
        for step, start_ns, end_ns in itertools.chain(*map(standstills, family)):
            if end_ns - start_ns > SECOND:
                moved = defaultdict(int)
                meanwhile = done[bisect.bisect(done, (start_ns,)) : bisect.bisect(done, (end_ns,))]
                for _, index, count in meanwhile:
                    moved[index] += count
                yield step, max(moved.values(), default=0)


@rule(Promise.HOLDS)
def nobody_starves(history):
    for step, most_bytes in overtakings(history):
        if most_bytes > TURN_BYTES:
            yield f"a sibling sent {most_bytes // MIB} MiB while this stood still: {step}"


def cuts_during_a_hold(history):
    """Each reset and close of an endpoint that was held at the last look, and when that was."""
    for stream in (stream for stream in history.streams.values() if stream.holds):
        resets = [step.issue for step in stream.steps if step.issue.what == "reset"]
        for cut in resets + list(stream.closings.values()):
            seen = bisect.bisect(stream.holds, cut.at_ns, key=lambda hold: hold.look.at_ns)
            if seen and cut.at_ns < stream.holds[seen - 1].after.at_ns:
                yield stream, cut


@rule(Promise.HOLDS, timed=True)
def a_reset_or_a_close_ends_a_hold(history):
    """What was held comes back at once. The reset itself is small work, and waits for no turn."""
    timeline = Timeline(history)
    for stream, cut in cuts_during_a_hold(history):
        held_up, last_ns = timeline.held_up(stream.life), stream.life.end.since_ns
        last = stream.steps[cut.step - 1]
        if running_ns(held_up, cut.at_ns, min(last.done_ns, last_ns)) > LATENESS_NS:
            yield f"{last} outlasted {cut}"
        for hold in stream.holds:
            if hold.look.at_ns - hold.for_ns < cut.at_ns < hold.look.since_ns:
                if running_ns(held_up, cut.at_ns, hold.look.since_ns) > LATENESS_NS:
                    yield f"{hold} outlasted {cut}"
        if cut.what == "reset":
            reset = stream.steps[cut.step]
            end_ns = min(reset.done_ns, last_ns)
            if running_ns(_troubled(timeline, stream), cut.at_ns, end_ns) > bystander_ns(history):
                yield reset
