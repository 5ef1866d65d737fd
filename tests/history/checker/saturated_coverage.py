"""What a run with a saturated node exercised. Also whether its load was the intended one."""

from collections import Counter

from . import failover, health, outcomes
from .history import MS
from .timeline import Timeline

FAULTS = "blip reset silent_fabric short_outage long_outage".split()
STEPS = "scatter handoff layer get flood probe volley reset churn".split()
BUSY_SHARE = 0.8
# The driver aims at 250 ms. A queue much longer than that would break the limits by itself.
LONGEST_CALM_WAIT_NS = 400 * MS


def _longest_standstill_ns(history, spells):
    timeline = Timeline(history)

    def waited_ns(_, step, start_ns, end_ns):
        unreachable = timeline.maybe_unreachable(step.life, step.stream.target)
        return end_ns - start_ns - unreachable.within(start_ns, end_ns)

    return max((waited_ns(*wait) for wait in failover.waits_in(history, spells)), default=0)


def _work(history):
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in FAULTS:
        yield f"faults: {name}", faults[name]
    yield "first errors: peer_failed", sum(
        failure.cause == "peer_failed" for failure in outcomes.failures(history)
    )


def _busy_share(calm):
    return calm.ran_ns / (calm.at_least[1] - calm.at_least[0])


def failed_control(history):
    """Why the load was not the one that the limits presume, if so. One good calm is enough."""
    calms = [
        (_busy_share(calm), _longest_standstill_ns(history, [calm]))
        for calm in history.records.get("calm", [])
    ]
    if not calms or any(busy > BUSY_SHARE and wait <= LONGEST_CALM_WAIT_NS for busy, wait in calms):
        return None
    seen = " and ".join(f"{busy:.0%} with a wait of {wait // MS} ms" for busy, wait in calms)
    return f"the load did not fit the machine: with no fault, the thread ran for {seen}"


def needs_the_control(rule):
    """A long queue makes work late. It makes no call wait, and excuses no deadline either way."""
    return rule in (
        failover.work_moves_to_the_fallback,
        health.a_stuck_peer_does_not_delay_the_others,
        outcomes.meeting_the_replacement_ends_the_wait,
    )


def _load(history):
    calms = history.records["calm"]
    yield "puts in a batch", sum(sizing.puts for sizing in history.records["sizing"])
    yield "% of a calm in which the thread ran", int(100 * max(map(_busy_share, calms), default=0))
    silences = [fault for fault in history.records["fault"] if fault.name == "silent_fabric"]
    for where, spells in [("calm", calms), ("silent_fabric", silences)]:
        longest_ns = _longest_standstill_ns(history, spells)
        yield f"ms, the longest standstill in a {where}", longest_ns // MS


def measure(history):
    return dict(item for part in (_work, _load) for item in part(history))
