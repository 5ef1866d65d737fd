"""What a run on congested links exercised. One in which nothing was held does not pass."""

from collections import Counter

from . import batches, failover, health, holds, outcomes
from .history import BY_OWN_NODE, BY_TARGET, SECOND
from .timeline import Timeline

FAULTS = """blip reset drop loss squeeze fabric_outage short_outage short_stop unseen_restart
    long_outage long_stop long_death""".split()
FATAL = ("long_outage", "long_stop", "long_death")
STEPS = "handoff haul layer get flood probe volley reset churn".split()
RECORDS = "block layers after_revoke after_reset closed".split()
COUNTERS = "holds reissued_operations lanes_replaced duplicates_dropped".split()
NO_PROGRESS_NS = 30 * SECOND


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


def _holds(history):
    timeline = Timeline(history)
    unbroken = [hold for stream in holds.trains(history) for hold in holds.unbroken_holds(stream)]
    for by, name in [(BY_TARGET, "its target"), (BY_OWN_NODE, "its own node")]:
        yield f"holds by {name} of over a second", sum(
            whose == by and last_ns - first_ns > SECOND for whose, first_ns, last_ns in unbroken
        )
    survived = [
        timeline.maybe_held(stream).within(start_ns, end_ns)
        for stream in holds.trains(history)
        for step, start_ns, end_ns in holds.standstills(stream)
        if step.ok
    ]
    besieged = any(len(convoy.senders) > 1 for convoy in history.records["convoy"])
    for limit_ns in [outcomes.PEER_TIMEOUT_NS] + [NO_PROGRESS_NS] * besieged:
        yield f"steps that succeeded after {limit_ns // SECOND} s of holds", sum(
            held_ns > limit_ns for held_ns in survived
        )
    yield "standstills in which a sibling sent 16 MiB", sum(
        most_bytes >= 16 * holds.MIB for _, most_bytes in holds.overtakings(history)
    )
    cuts = Counter(cut.what or "close" for _, cut in holds.cuts_during_a_hold(history))
    for what in ("reset", "close"):
        yield f"holds ended by a {what}", cuts[what]


def _losses(history):
    timeline = Timeline(history)

    def held_when(stream, fault):
        return timeline.maybe_held(stream).within(fault.at_most[0], fault.at_most[0] + 1) > 0

    fatal = [fault for fault in history.records["fault"] if fault.name in FATAL]
    yield "peers that were lost during a hold, and reported", sum(
        fault.node == f.step.stream.target and held_when(f.step.stream, fault)
        for f in outcomes.failures(history)
        for fault in fatal
        if f.cause == "peer_failed" and fault.at_most[0] < f.step.done_ns < fault.at_most[1]
    )
    if history.untimed:
        return  # Whose turn it is shows only if blocks complete at some rate.
    yield "senders that were lost in their turn, while others were held", sum(
        _had_its_turn(history, fault)
        and any(
            held_when(stream, fault)
            for stream in holds.trains(history)
            if stream.target == convoy.target and stream.life.node != fault.node
        )
        for convoy in history.records["convoy"]
        for fault in fatal
        if fault.node in convoy.senders and convoy.since_ns < fault.at_most[0] < convoy.at_ns
    )


def _had_its_turn(history, fault):
    return any(
        0 < fault.at_most[0] - step.done_ns < SECOND // 2
        for step in history.steps["haul"]
        if step.ok and step.life.node == fault.node
    )


def measure(history):
    parts = _work, _batches, _faults, _holds, _losses
    return dict(item for part in parts for item in part(history))
