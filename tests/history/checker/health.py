"""Rules about delay, crashes and growth. Time for which a process was held up is not counted."""

import statistics
from collections import defaultdict

from .history import MS, SECOND, TRAIN_KINDS
from .rules import Promise, rule
from .timeline import Timeline

# A call or a bystander that waited for the network would wait out a 1.5 s or 3 s outage.
CALL_NS = 100 * MS
BYSTANDER_NS = 500 * MS
SETTLING_NS = 300 * MS
HANG_NS = 8 * SECOND
# For a run of any speed. Under TSan the slowest steps take 6 s.
FOR_EVER_NS = 20 * SECOND
# Where queues overflow, every lane may be waiting for TCP to retransmit twice.
CONGESTION_NS = 750 * MS
# 8 KiB for each put of 16 MiB, since all else that waits for the same peer is counted too.
HOARD_KIB = 128 << 10

# Growth is judged once a quarter of a life holds a few decks of faults.
LONG_LIFE_NS = 300 * SECOND
GROWTH = {"memory_kib": (1.05, 2048), "descriptors": (1.0, 8), "threads": (1.0, 0)}


def running_ns(held_up, start, end):
    return end - start - held_up.within(start, end)


def congestion_ns(history):
    return CONGESTION_NS if history.congested else 0


def bystander_ns(history):
    return BYSTANDER_NS + congestion_ns(history)


@rule(Promise.NOTHING_BLOCKS, timed=True)
def no_call_waits(history):
    timeline = Timeline(history)
    calls = [
        (step.life, step.done.call_at_ns, step.done.call_at_ns + step.done.call_ns, step)
        for step in history.finished()
        if step.stream and step.done.call_ns > CALL_NS
    ]
    for record in history.records["revoked"] + history.records["closed"]:
        calls.append((history.lives[record.life], record.since_ns, record.at_ns, record))
    for life, start, end, evidence in calls:
        if running_ns(timeline.held_up(life), start, end) > CALL_NS:
            yield evidence


def bystanders(history, timeline):
    """Probes between two nodes that no fault touched."""
    for step in history.finished("probe"):
        disturbed = timeline.disturbed(step.life.node, step.stream.target)
        # Only the start is looked at, or a probe that stalled would excuse itself by a later fault.
        if not disturbed.within(step.issue.at_ns - SETTLING_NS, step.issue.at_ns + BYSTANDER_NS):
            yield step


@rule(Promise.NOTHING_BLOCKS, timed=True)
def a_stuck_peer_does_not_delay_the_others(history):
    timeline = Timeline(history)
    for step in bystanders(history, timeline):
        if step.done_ns - step.issue.at_ns <= BYSTANDER_NS:
            continue
        excused = timeline.either_held_up(step.life, step.stream.target)
        excused |= timeline.disturbed(step.life.node, step.stream.target)
        if running_ns(excused, step.issue.at_ns, step.done_ns) > bystander_ns(history):
            yield step


@rule(Promise.NOTHING_BLOCKS)
def memory_does_not_grow_with_the_bytes_queued(history):
    yield from (hoard for hoard in history.records["hoard"] if hoard.grown_kib > HOARD_KIB)


def _steps_longer_than(history, limit_ns):
    """In a train on a congested link, the train's own length does not count."""
    timeline = Timeline(history)
    for stream in history.streams.values():
        held_up = timeline.either_held_up(stream.life, stream.target)
        end_ns = 0
        for step in stream.steps:
            start_ns = max(step.issue.at_ns, end_ns if stream.kind in TRAIN_KINDS else 0)
            end_ns = min(step.done_ns, stream.life.end.since_ns)
            if end_ns - start_ns > limit_ns and running_ns(held_up, start_ns, end_ns) > limit_ns:
                yield step


@rule(Promise.NOTHING_HANGS)
def every_step_has_an_outcome(history):
    for stream in (s for s in history.streams.values() if s.life.end.intent != "killed"):
        yield from (step for step in stream.steps if not step.done)
    yield from _steps_longer_than(history, FOR_EVER_NS)


@rule(Promise.NOTHING_HANGS, timed=True)
def no_step_takes_eight_seconds(history):
    yield from _steps_longer_than(history, HANG_NS)


@rule(Promise.ENDURANCE)
def no_node_crashes(history):
    for life in history.lives.values():
        status = -9 if life.end.intent == "killed" else 0
        if life.end.status != status or "Sanitizer" in life.stderr:
            yield f"{life.end}; its last words: {life.stderr[-2000:]}"
    yield from (end for end in history.records["neighbour_end"] if end.status != 0)


def usage_trends(history):
    """For each long life and resource, the medians of its second and its last quarter."""
    by_life = defaultdict(list)
    for usage in history.records["usage"]:
        by_life[usage.life].append(usage)
    for life, samples in by_life.items():
        if samples[-1].at_ns - samples[0].at_ns >= LONG_LIFE_NS:
            quarter = len(samples) // 4
            for resource in GROWTH:
                values = [getattr(sample, resource) for sample in samples]
                early, late = values[quarter : 2 * quarter], values[-quarter:]
                yield life, resource, statistics.median(early), statistics.median(late)


@rule(Promise.ENDURANCE)
def long_lived_nodes_do_not_grow(history):
    for life, resource, early, late in usage_trends(history):
        factor, margin = GROWTH[resource]
        if late > early * factor + margin:
            yield f"life {life}: {resource} grew from {early} to {late}"
