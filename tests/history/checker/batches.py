"""Rules about which batches are accepted. What they carry is judged as any put or get is."""

from .health import running_ns
from .outcomes import LATENESS_NS
from .rules import Promise, rule
from .timeline import Timeline


def is_long(step):
    return step.issue.batch is not None and step.issue.batch > step.issue.queue_depth


def batches(history):
    """Each batch with an outcome, and the steps that were outstanding when it was begun."""
    for stream in (stream for stream in history.streams.values() if stream.kind == "batches"):
        outstanding = []
        for step in stream.steps:
            outstanding = [each for each in outstanding if each.done_ns > step.issue.at_ns]
            if step.issue.batch and step.done:
                yield step, outstanding
            outstanding = [*outstanding, step]


@rule(Promise.BATCHES)
def a_batch_is_refused_only_for_want_of_room(history):
    """A long batch needs the place beside the queue, and takes none of the room in it."""
    for step, outstanding in batches(history):
        queued = sum(each.issue.batch or 1 for each in outstanding if not is_long(each))
        fits = queued + step.issue.batch <= step.issue.queue_depth
        has_room = not any(map(is_long, outstanding)) if is_long(step) else fits
        if step.done.try_agains and has_room:
            yield step


@rule(Promise.BATCHES, timed=True)
def a_second_long_batch_waits_for_the_first(history):
    timeline = Timeline(history)
    for step, outstanding in batches(history):
        if is_long(step) and not step.done.refusal:
            for first in filter(is_long, outstanding):
                held_up = timeline.held_up(step.life)
                if running_ns(held_up, step.done.issued_ns, first.done_ns) > LATENESS_NS:
                    yield f"{step} was accepted beside {first}"
