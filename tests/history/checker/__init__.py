"""Judges a history against the promises. It knows Stile only from its public documents."""

import contextlib

from . import congested_coverage, coverage, health, memory, wide_coverage
from . import batches, damage, failover, holds  # noqa: F401 (they add rules)
from . import identity, linearizability, outcomes, widths  # noqa: F401
from .history import load  # noqa: F401
from .rules import RULES, Promise, promises_tested
from .timeline import Spans

EXAMPLES = 3
SKIPPED = 77
KEPT, NOT_JUDGED, BROKEN = "kept", "not judged", "BROKEN"


@contextlib.contextmanager
def stolen_time_excused(history):
    gaps = {life: life.gaps for life in history.lives.values()}
    for life in gaps:
        life.gaps = life.gaps + life.stolen
    yield
    for life, own in gaps.items():
        life.gaps = own


def judge(history, promises=None):
    """Each promise's verdict, and the violations by rule.

    Stolen time is too coarse an excuse to keep a promise by. It can only leave one unjudged.
    """

    def violations(promise):
        return {rule: list(rule(history)) for rule in RULES if rule.promise is promise}

    verdicts = {}
    for promise in promises or promises_tested(history):
        found = violations(promise)
        verdicts[promise] = KEPT, found
        if any(found.values()):
            with stolen_time_excused(history):
                survives = any(violations(promise).values())
            verdicts[promise] = (BROKEN if survives else NOT_JUDGED), found
    return verdicts


def exit_status(verdicts):
    words = {verdict for verdict, _ in verdicts.values()}
    return 1 if BROKEN in words else SKIPPED if NOT_JUDGED in words else 0


def report(history):
    """Prints the verdict and returns an exit status."""
    mode = wide_coverage if history.wide else congested_coverage if history.congested else coverage
    exercised = mode.measure(history)
    for what, count in exercised.items():
        print(f"{count:>10}  {what}" + ("" if count else "   NOT EXERCISED"))
    for life, resource, early, late in health.usage_trends(history):
        print(f"Life {life}: {resource} {early:.0f} early, {late:.0f} late")
    gaps = _share(history, lambda life: life.gaps)
    print(f"Gaps in scheduling excused {gaps:.1%} of the nodes' time.")
    stolen = _share(history, lambda life: life.stolen)
    print(f"The machine's host withheld a fifth of its cores' time in {stolen:.1%} of it.")
    if history.overloaded:
        print("The nodes were overloaded, so limits that assume a rate for bulk work are eased.")

    verdicts = judge(history)
    for promise, (verdict, found) in verdicts.items():
        print(f"{verdict:>10}  {promise.value}")
        for rule, violations in found.items():
            for violation in violations[:EXAMPLES]:
                print(f"    {rule.__name__} ({len(violations)} in all): {violation}")
    if history.wide and not all(exercised.values()) and exit_status(verdicts) != 1:
        if why := wide_coverage.excuse(history):
            print(f"Skipped: no promise was broken, but the machine cannot test them all: {why}.")
            return SKIPPED
    status = exit_status(verdicts) if all(exercised.values()) else 1
    if status == SKIPPED:
        print("Skipped: deadlines were missed, but only while the host was withholding the cores.")
    return status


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


def _share(history, spans_of):
    stops = [fault for fault in history.records["fault"] if fault.stopped]
    excused = lived = 0
    for life in history.lives.values():
        stopped = Spans(stop.at_most for stop in stops if stop.node == life.node)
        excused += (Spans(spans_of(life)) & ~stopped).within(life.start.at_ns, life.end.at_ns)
        lived += life.end.at_ns - life.start.at_ns
    return excused / lived
