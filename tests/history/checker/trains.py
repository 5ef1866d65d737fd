"""Rules about trains that share a full link."""

import bisect
import itertools
from collections import defaultdict

from .health import bystander_ns, running_ns
from .history import MS, SECOND, TRAIN_KINDS
from .outcomes import LATENESS_NS
from .rules import Promise, rule
from .timeline import Spans, Timeline

MIB = 1 << 20
# Nine windows of 8 MiB.
OVERTAKING_BYTES = 72 * MIB
# One block among twenty trains takes a second. TCP may cost 750 ms on the way there and back.
STANDSTILL_NS = 3 * SECOND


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


def _troubled(timeline, stream):
    """When one of the endpoint's own two nodes had a fault, or no core. Not when a third had."""
    disturbed = timeline.disturbed(stream.life.node, stream.target)
    disturbed |= timeline.expiring(stream)
    return disturbed | timeline.either_held_up(stream.life, stream.target)


@rule(Promise.SHARING, timed=True)
def no_train_stands_still_for_three_seconds(history):
    """But for those in a siege: with a hundred trains on a link, one block takes longer."""
    timeline = Timeline(history)
    sieges = [convoy for convoy in history.records["convoy"] if len(convoy.senders) > 1]
    for stream in trains(history):
        besieged = Spans((c.since_ns, c.at_ns) for c in sieges if c.target == stream.target)
        excused = _troubled(timeline, stream) | besieged
        for step, start_ns, end_ns in standstills(stream):
            if (waited_ns := running_ns(excused, start_ns, end_ns)) > STANDSTILL_NS:
                yield f"stood still for {waited_ns // MS} ms: {step}"


def overtakings(history):
    """For each long standstill, the most bytes that any one sibling completed meanwhile.

    Siblings are endpoints between the same two processes, and so cross the same two links.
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


@rule(Promise.SHARING)
def nobody_starves(history):
    for step, most_bytes in overtakings(history):
        if most_bytes > OVERTAKING_BYTES:
            yield f"a sibling sent {most_bytes // MIB} MiB while this stood still: {step}"


def cuts_in_mid_train(history):
    """Each reset and close of a train's endpoint that had work outstanding."""
    for stream in trains(history):
        resets = [step.issue for step in stream.steps if step.issue.what == "reset"]
        for cut in resets + list(stream.closings.values()):
            if cut.step > 0 and stream.steps[cut.step - 1].done_ns > cut.at_ns:
                yield stream, cut


@rule(Promise.SHARING, timed=True)
def a_reset_or_a_close_does_not_wait_for_the_backlog(history):
    """What was outstanding comes back at once. The reset itself is small work."""
    timeline = Timeline(history)
    for stream, cut in cuts_in_mid_train(history):
        held_up, last_ns = timeline.held_up(stream.life), stream.life.end.since_ns
        last = stream.steps[cut.step - 1]
        if running_ns(held_up, cut.at_ns, min(last.done_ns, last_ns)) > LATENESS_NS:
            yield f"{last} outlasted {cut}"
        if cut.what == "reset":
            reset = stream.steps[cut.step]
            end_ns = min(reset.done_ns, last_ns)
            if running_ns(_troubled(timeline, stream), cut.at_ns, end_ns) > bystander_ns(history):
                yield reset
