"""What a run on one host exercised. One whose payload kept to the lanes does not pass."""

from collections import Counter
from collections.abc import Iterator

from . import outcomes
from .coverage import COUNTERS, EPISODES
from .history import History
from .rdma_coverage import CAUSES, RECORDS, STEPS


def _cases(history: History) -> Iterator[tuple[str, int]]:
    for what in STEPS:
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in RECORDS:
        yield f"observations: {is_a}", len(history.records[is_a])
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in EPISODES:
        if name != "link_down":
            yield f"faults: {name}", faults[name]
    causes = Counter(failure.cause for failure in outcomes.failures(history))
    for cause in [*CAUSES, "cancelled"]:
        yield f"first errors: {cause}", causes[cause]


def _own_counts(history: History) -> Iterator[tuple[str, int]]:
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in COUNTERS:
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)
    payload = sum(each.payload_bytes for each in counters)
    pulled = sum(each.pulled_bytes for each in counters)
    yield "percent of the payload that was pulled", 100 * pulled // max(payload, 1)
    yield "whether that was over a quarter", int(4 * pulled > payload)


def measure(history: History) -> dict[str, int]:
    return dict([*_cases(history), *_own_counts(history)])
