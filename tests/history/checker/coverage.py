"""What a run exercised. One that never put a rule to the test does not pass."""

from collections import Counter

from . import damage, failover, health, linearizability, memory, outcomes
from .history import SECOND
from .parallel import parallel_map
from .timeline import Spans, Timeline

EPISODES = """blip drop drop_in drop_out loss refusal reset link_down total_blip fabric_outage
    short_outage long_outage short_stop long_stop instant_restart unseen_restart long_death
    short_refusal rolling_outage stranger""".split()
MISHAPS = """lost_answers silent_fabric neighbour unequal_lanes pulled_cable hoard
    deaf_target""".split()
FAULTS = EPISODES + MISHAPS
DAMAGE = """damaged_small_requests damaged_small_answers damaged_large_requests
    damaged_large_answers damage_while_flapping damage_on_the_fallback""".split()
CAUSES = """peer_failed peer_restarted cancelled bad_key out_of_bounds misaligned
    access_denied""".split()
STEPS = "handoff layer get flood probe volley own_volley reset glance churn".split()
RECORDS = "block layers own_adds after_revoke after_reset closed polls".split()
COUNTERS = "reissued_operations lanes_replaced duplicates_dropped connections_refused".split()
OPS = "add swap compare_swap and or xor".split()


def _work(history):
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in RECORDS:
        yield f"observations: {is_a}", len(history.records[is_a])
    yield "blocks of 2 MiB read", sum(b.bytes == 2 << 20 for b in history.records["block"])
    yield "blocks of odd sizes read", sum(b.bytes % 2 for b in history.records["block"])
    yield "reused slots inspected", sum(
        s.issue.in_slot is not None for s in history.steps["handoff"]
    )
    for what in ("handoff", "flood", "poison"):
        released = sum(bool(step.done.releases) for step in history.finished(what))
        yield f"steps with a release in place of a fence: {what}", released
    for end in ("start", "end"):
        yield f"long puts astride the {end} of a region with a first_offset", sum(
            bool(s.issue.astride == end and s.issue.first_offset and s.done.in_window is not None)
            for s in history.finished("poison")
        )
    yield "calls told to try again", sum(s.done.try_agains or 0 for s in history.finished("flood"))
    yield "calls refused after an error", sum(bool(s.done.refusal) for s in history.finished())
    atomics = Counter(
        (atomic.op, atomic.width_bytes)
        for word in linearizability.words(history, *range(len(OPS)))
        for atomic in word
        if atomic.step.stream and atomic.old is not None
    )
    for op, name in enumerate(OPS):
        yield f"contended {name}, in the rarer width", min(atomics[op, 4], atomics[op, 8])


def _faults(history):
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in FAULTS:
        yield f"faults: {name}", faults[name]
    yield "connections reset", sum(fault.connections or 0 for fault in history.records["fault"])
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in COUNTERS:
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)


def _errors(history):
    failures = list(outcomes.failures(history))
    causes = Counter(failure.cause for failure in failures)
    for cause in CAUSES:
        yield f"first errors: {cause}", causes[cause]
    yield "revocations under fire", sum(
        f.step.issue.at_ns < f.step.window.revoked_ns < f.step.done_ns for f in failures
    )
    yield "recoveries from peer_failed", sum(
        any(
            step.ok
            for step in f.step.stream.steps[f.step.issue.step :]
            if step.issue.what != "reset"
        )
        for f in failures
        if f.cause == "peer_failed"
    )


def _survival(history):
    def during(name):
        return [fault for fault in history.records["fault"] if fault.name == name]

    good = [step for step in history.finished() if step.ok and step.stream]
    slow = [step for step in good if step.done_ns - step.issue.at_ns > SECOND]
    for name, as_origin in [("short_outage", True), ("short_stop", False)]:
        yield f"steps that rode out a {name}", sum(
            step.issue.at_ns < fault.at_least[1] - SECOND < fault.at_least[1] < step.done_ns
            for fault in during(name)
            for step in slow
            if (step.life.node if as_origin else step.stream.target) == fault.node
        )
    for node in {fault.node for fault in during("fabric_outage")}:
        alone = Spans(f.at_least for f in during("fabric_outage") if f.node == node)
        yield f"handoffs to node {node} on the fallback alone", sum(
            alone.within(s.issue.at_ns, s.done_ns) == s.done_ns - s.issue.at_ns
            for s in history.steps["handoff"]
            if s.ok and s.stream.target == node
        )
    stuck = Spans(f.at_least for name in ("long_outage", "long_stop") for f in during(name))
    yield "probes timed while another peer was stuck", sum(
        stuck.within(step.issue.at_ns, step.done_ns) > 0
        for step in health.bystanders(history, Timeline(history))
    )


def _deadlines(history):
    """If the record of traffic showed answers where there were none, no failure could be late."""
    timeline = Timeline(history)
    long_ns = outcomes.PEER_TIMEOUT_NS - outcomes.LATENESS_NS
    starts = [
        start
        for step in history.finished()
        if step.stream and step.done_ns - step.issue.at_ns > long_ns
        for start, end in timeline.silences(step)
        if end - start > long_ns
    ]
    for name in ("long_outage", "long_stop", "long_death", "deaf_target"):
        spans = Spans(fault.at_most for fault in history.records["fault"] if fault.name == name)
        yield f"silences timed in a {name}", sum(spans.within(at, at + 1) for at in starts)


def _mishaps(history):
    muted = Spans(f.at_most for f in history.records["fault"] if f.name == "lost_answers")
    yield "handoffs applied, and failed because only answers were lost", sum(
        step.done.cause == "peer_failed" and muted.within(step.issue.at_ns, step.done_ns) > SECOND
        for step in memory.applied_failures(history)
    )
    yield "steps that had waited a second when their deaf target lost a connection", sum(
        step.issue.at_ns + SECOND < fault.at_most[0] < step.done_ns
        for fault in history.records["fault"]
        if fault.name == "late_reset" and fault.connections
        for step in history.finished()
        if step.stream and step.stream.target == fault.node
    )
    waits = Counter(f.name for f, step, _, _ in failover.waits(history) if step.issue.number)
    for name in ("silent_fabric", "unequal_fabric_outage"):
        yield f"handoffs timed in a {name}", waits[name]
    yield "snapshots taken without a cable", len(list(failover.looks_without_a_cable(history)))
    yield "GiB queued for a peer that was cut off", sum(
        hoard.queued_bytes >> 30 for hoard in history.records["hoard"]
    )
    yield "lookups waiting while only the neighbour could answer", sum(
        each.target == fault.node and each.since_ns < alone[1] and alone[0] < each.at_ns
        for fault in history.records["fault"]
        if (alone := fault.neighbour_alone)
        for each in history.records["lookup"]
    )


def _damage(history):
    yield "flips that plain TCP delivered, just as the kernel counted them", sum(
        each.received for each in history.records["rehearsal"] if each.received == each.counted
    )
    counts = list(damage.counts(history))
    for name in DAMAGE:
        hit = sum(len(fault.hits) for fault, _ in counts if fault.name == name)
        counted = sum(counted for fault, counted in counts if fault.name == name)
        yield f"connections hit in {name} (the nodes counted {counted})", hit
    churns = history.finished("churn")
    yield "gets of memory that changed meanwhile", sum(bool(s.done.stirred) for s in churns)
    spans = Spans(fault.at_most for fault in damage.episodes(history))
    yield "puts under damage whose surroundings were watched", sum(
        s.done.changed_outside is not None and spans.within(s.issue.at_ns, s.done_ns) > 0
        for s in churns
    )


def measure(history):
    parts = _work, _faults, _errors, _survival, _deadlines, _mishaps, _damage
    counts = parallel_map(lambda part: list(part(history)), parts)
    return dict(item for part in counts for item in part)
