"""What a run with a saturated node exercised. One whose thread had time to spare does not pass."""

from collections import Counter

from . import failover, outcomes
from .history import MS
from .timeline import Timeline

FAULTS = "blip reset silent_fabric short_outage long_outage".split()
STEPS = "scatter handoff layer get flood probe volley reset churn".split()
BUSY_SHARE = 0.8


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


def _load(history):
    """A queue that was too long by itself would break the limit, and show nothing by it."""
    calms = history.records["calm"]
    yield "calms in which the thread was saturated, and no wait took half the limit", sum(
        calm.ran_ns > BUSY_SHARE * (calm.at_least[1] - calm.at_least[0])
        and _longest_standstill_ns(history, [calm]) < failover.STANDSTILL_NS / 2
        for calm in calms
    )
    silences = [fault for fault in history.records["fault"] if fault.name == "silent_fabric"]
    for where, spells in [("calm", calms), ("silent_fabric", silences)]:
        longest_ns = _longest_standstill_ns(history, spells)
        yield f"ms, the longest standstill in a {where}", longest_ns // MS


def measure(history):
    return dict(item for part in (_work, _load) for item in part(history))
