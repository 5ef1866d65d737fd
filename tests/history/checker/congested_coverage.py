"""What a run on congested links exercised."""

from collections import Counter

from . import batches, failover, health, outcomes, trains
from .history import SECOND, TRAIN_KINDS
from .timeline import Timeline

FAULTS = """blip reset drop loss squeeze fabric_outage short_outage short_stop unseen_restart
    long_outage long_stop long_death""".split()
FATAL = ("long_outage", "long_stop", "long_death")
STEPS = "handoff haul layer get flood probe volley reset churn".split()
RECORDS = "block layers after_revoke after_reset closed".split()
COUNTERS = "reissued_operations lanes_replaced duplicates_dropped".split()


def _work(history):
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in RECORDS:
        yield f"observations: {is_a}", len(history.records[is_a])
    whole = [step for step in history.steps["handoff"] if step.issue.bytes == 2 << 20]
    yield "reused slots of 2 MiB inspected", sum(s.issue.in_slot is not None for s in whole)
    yield "lone blocks, which are no train", sum(
        step.ok for step in whole if step.stream.kind == "lone_blocks"
    )
    yield "probes timed", sum(1 for _ in health.bystanders(history, Timeline(history)))
    yield "small steps timed in a fabric_outage", sum(
        step.issue.what in failover.SMALL for _, step, _, _ in failover.waits(history)
    )


def _batches(history):
    good = [step for step, _ in batches.batches(history) if step.ok]
    for what, of in [("layer", "puts"), ("get", "gets")]:
        lengths = Counter(batches.is_long(step) for step in good if step.issue.what == what)
        yield f"batches of {of} that fit the queue", lengths[False]
        yield f"batches of {of} longer than the queue", lengths[True]
    yield "long batches told to try again", sum(
        bool(step.done.try_agains) for step in good if batches.is_long(step)
    )
    yield "batches of gets that failed by their poison", sum(
        f.step.issue.batch is not None and f.cause == f.step.issue.poison
        for f in outcomes.failures(history)
    )


def _faults(history):
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in FAULTS:
        yield f"faults: {name}", faults[name]
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in COUNTERS:
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)
    yield "snapshots that called a lane slow", sum(
        bool(tally.lanes_slow) for life in history.lives.values() for tally in life.tallies
    )


def _cuts(history):
    cuts = Counter(cut.what or "close" for _, cut in trains.cuts_in_mid_train(history))
    for what in ("reset", "close"):
        yield f"trains ended by a {what}", cuts[what]


def _losses(history):
    fatal = [fault for fault in history.records["fault"] if fault.name in FATAL]
    yield "peers that were lost in mid-train, and reported", sum(
        fault.node == f.step.stream.target and f.step.stream.kind in TRAIN_KINDS
        for f in outcomes.failures(history)
        for fault in fatal
        if f.cause == "peer_failed" and fault.at_most[0] < f.step.done_ns < fault.at_most[1]
    )
    if history.untimed:
        return  # That a convoy is moving shows only if blocks complete at some rate.
    yield "senders that were lost while their convoy was moving", sum(
        _was_hauling(history, fault)
        for convoy in history.records["convoy"]
        for fault in fatal
        if fault.node in convoy.senders and convoy.since_ns < fault.at_most[0] < convoy.at_ns
    )


def _was_hauling(history, fault):
    return any(
        0 < fault.at_most[0] - step.done_ns < SECOND // 2
        for step in history.steps["haul"]
        if step.ok and step.life.node == fault.node
    )


def measure(history):
    parts = _work, _batches, _faults, _cuts, _losses
    return dict(item for part in parts for item in part(history))
