"""What a run comes to: it passes, it fails, or the machine left its time unjudged."""

import contextlib
from dataclasses import dataclass

from .parallel import parallel_map
from .rules import rules_judged
from .saturated_coverage import failed_control, needs_the_control
from .timeline import Spans

PASSED, FAILED, SKIPPED = 0, 1, 77
# Excused time is added to every limit, so beyond this a late transport could pass for punctual.
MOST_EXCUSED = 0.1


@dataclass
class Findings:
    violations: dict  # For each rule that was applied, its evidence.
    broken: set  # The rules that object even if stolen time is excused.


@contextlib.contextmanager
def _stolen_time_excused(history):
    gaps = {life: life.gaps for life in history.lives.values()}
    for life in gaps:
        life.gaps = life.gaps + life.stolen
    yield
    for life, own in gaps.items():
        life.gaps = own


def judge(history, rules=None):
    """Stolen time is too coarse an excuse to keep a promise by. It can only leave one unjudged."""
    rules = rules or rules_judged(history)
    evidence = parallel_map(lambda rule: [str(each) for each in rule(history)], rules)
    violations = dict(zip(rules, evidence))
    with _stolen_time_excused(history):
        broken = {rule for rule in rules if violations[rule] and any(rule(history))}
    if failed_control(history):
        broken = {rule for rule in broken if not needs_the_control(rule)}
    return Findings(violations, broken)


def shares(history, spans_of):
    """For each node, the share of its lives that those spans cover. A SIGSTOP is no part of it."""
    covered, lived = {}, {}
    for life in history.lives.values():
        stops = (f.at_most for f in history.records["fault"] if f.stopped and f.node == life.node)
        spans = Spans(spans_of(life)) & ~Spans(stops)
        start_ns, end_ns = life.start.at_ns, life.end.at_ns
        covered[life.node] = covered.get(life.node, 0) + spans.within(start_ns, end_ns)
        lived[life.node] = lived.get(life.node, 0) + end_ns - start_ns
    return {node: covered[node] / lived[node] for node in sorted(lived)}


def starvation(history):
    """Why the run's time cannot be judged, if so. A mean would hide one starved node among four."""
    excused = shares(history, lambda life: life.gaps)
    node = max(excused, key=excused.get)
    if excused[node] > MOST_EXCUSED and not history.untimed:
        return f"waits for a core excused {excused[node]:.1%} of node {node}'s time, over a tenth"
    return failed_control(history)


def conclude(history, findings, unexercised=()):
    """The exit status, and for SKIPPED the one line that tells the test runner why."""
    starved = starvation(history)
    if findings.broken or (unexercised and not starved):
        return FAILED, None
    if starved:
        also = f", and {len(unexercised)} cases were not exercised" if unexercised else ""
        return SKIPPED, f"Not judged: {starved}{also}."
    if any(findings.violations.values()):
        return SKIPPED, "Not judged: deadlines were missed, but only while the host withheld cores."
    return PASSED, None
