"""What a run over Soft-RoCE exercised. Its load is too light to count on the rarest cases."""

from collections import Counter
from collections.abc import Iterator

from . import outcomes
from .coverage import COUNTERS, EPISODES
from .history import History

STEPS = "handoff layer get flood probe volley reset churn".split()
RECORDS = "block layers own_adds after_revoke after_reset polls".split()
CAUSES = "peer_failed peer_restarted bad_key".split()


def _cases(history: History) -> Iterator[tuple[str, int]]:
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in RECORDS:
        yield f"observations: {is_a}", len(history.records[is_a])
    yield "reused slots inspected", sum(
        step.issue.in_slot is not None for step in history.steps["handoff"]
    )
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in EPISODES:
        yield f"faults: {name}", faults[name]
    causes = Counter(failure.cause for failure in outcomes.failures(history))
    for cause in CAUSES:
        yield f"first errors: {cause}", causes[cause]


def _own_counts(history: History) -> Iterator[tuple[str, int]]:
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in [*COUNTERS, "bytes_by_rdma", "bytes_on_the_fallback"]:
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)
    yield "whether RDMA brought all that the fabric did", int(
        all(each.bytes_by_rdma >= each.bytes_on_the_fabric for each in counters)
    )


def measure(history: History) -> dict[str, int]:
    return dict([*_cases(history), *_own_counts(history)])
