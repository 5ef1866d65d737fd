"""What a run whose cards READ exercised. Its driver waits for each of these."""

from collections import Counter
from collections.abc import Iterator

from .history import History

EPISODES = "roce_cable roce_cables link_down short_stop long_stop instant_restart".split()
NODES = 4


def _cases(history: History) -> Iterator[tuple[str, int]]:
    for what in ("handoff", "layer", "get"):
        yield f"steps that succeeded: {what}", sum(step.ok for step in history.steps[what])
    for is_a in ("block", "layers"):
        yield f"observations: {is_a}", len(history.records[is_a])
    faults = Counter(fault.name for fault in history.records["fault"])
    for name in EPISODES:
        yield f"faults: {name}", faults[name]
    cut = [fault for fault in history.records["fault"] if fault.name == "roce_cables"]
    yield "bytes sent again when every cable was pulled", sum(each.reissued for each in cut)
    yield "bytes that TCP brought meanwhile", sum(each.by_tcp for each in cut)
    yield "whether every node's cards were reading again at the end", sum(
        each.nodes == NODES for each in history.records["reading_again"]
    )


def _own_counts(history: History) -> Iterator[tuple[str, int]]:
    counters = [life.counters for life in history.lives.values() if life.counters]
    for name in ("payload_bytes", "referenced_bytes", "bytes_by_rdma", "bytes_on_the_fabric"):
        yield f"the nodes' own count: {name}", sum(getattr(each, name) for each in counters)
    yield "whether the cards put all that they read straight in place", int(
        all(each.bytes_copied_from_rdma == 0 for each in counters)
    )


def measure(history: History) -> dict[str, int]:
    return dict([*_cases(history), *_own_counts(history)])
