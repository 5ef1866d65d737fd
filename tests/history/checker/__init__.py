"""Judges a history against the promises. It knows Stile only from its public documents."""

from . import coverage, health, linearizability, memory, outcomes  # noqa: F401 (they add rules)
from .history import load  # noqa: F401
from .rules import RULES, Promise
from .timeline import Spans

EXAMPLES = 3


def report(history):
    """Prints the verdict and returns an exit status."""
    exercised = coverage.measure(history)
    for what, count in exercised.items():
        print(f"{count:>10}  {what}" + ("" if count else "   NOT EXERCISED"))
    for life, resource, early, late in health.usage_trends(history):
        print(f"Life {life}: {resource} {early:.0f} early, {late:.0f} late")
    print(f"Gaps in scheduling excused {_excused_share(history):.1%} of the nodes' time.")

    broken = 0
    for promise in Promise:
        found = {rule: list(rule(history)) for rule in RULES if rule.promise is promise}
        print(f"{'BROKEN' if any(found.values()) else 'kept':>10}  {promise.value}")
        for rule, violations in found.items():
            broken += len(violations)
            for violation in violations[:EXAMPLES]:
                print(f"    {rule.__name__} ({len(violations)} in all): {violation}")
    return 0 if all(exercised.values()) and not broken else 1


def report_control(history):
    """With the fences left out, the faults must reorder things and the rules must notice."""
    counts = {
        rule.__name__: sum(1 for _ in rule(history))
        for rule in RULES
        if rule.promise is Promise.ORDER
    }
    for name, count in counts.items():
        print(f"{count:>10}  violations of {name}")
    crashes = list(health.no_node_crashes(history))
    print(*crashes, sep="\n")
    needed = (
        memory.a_signalled_block_is_whole,
        memory.a_get_returns_the_version_between_its_fences,
    )
    return 0 if all(counts[rule.__name__] for rule in needed) and not crashes else 1


def _excused_share(history):
    stops = [fault for fault in history.records["fault"] if fault.stopped]
    excused = lived = 0
    for life in history.lives.values():
        gaps = Spans(life.gaps) & ~Spans(stop.at_most for stop in stops if stop.node == life.node)
        excused += gaps.within(life.start.at_ns, life.end.at_ns)
        lived += life.end.at_ns - life.start.at_ns
    return excused / lived
