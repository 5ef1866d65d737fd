"""Judges a history against the promises. It knows Stile only from its public documents."""

from . import congested_coverage, coverage, rdma_coverage, saturated_coverage, wide_coverage
from . import direct_coverage, health, memory, one_host_coverage
from . import batches, damage, failover, trains  # noqa: F401 (they add rules)
from . import identity, linearizability, outcomes, widths  # noqa: F401
from .history import load  # noqa: F401
from .rules import RULES, Promise, promises_tested
from .verdict import conclude, judge, shares, starvation

EXAMPLES = 3


def exercised(history):
    """How often the run met each case that its mode is there for."""
    if history.direct:
        return direct_coverage.measure(history)
    if history.rdma:
        return rdma_coverage.measure(history)
    if history.on_one_host:
        return one_host_coverage.measure(history)
    mode = wide_coverage if history.wide else congested_coverage if history.congested else coverage
    return (saturated_coverage if history.saturated else mode).measure(history)


def report(history):
    """Prints the verdict and returns an exit status."""
    counts = exercised(history)
    for what, count in counts.items():
        print(f"{count:>10}  {what}" + ("" if count else "   NOT EXERCISED"))
    for life, resource, early, late in health.usage_trends(history):
        print(f"Life {life}: {resource} {early:.0f} early, {late:.0f} late")
    gaps = _percentages(history, lambda life: life.gaps)
    print(f"Gaps in scheduling excused {gaps} of the nodes' time.")
    stolen = _percentages(history, lambda life: life.stolen)
    print(f"The machine's host withheld a fifth of their cores' time in {stolen} of it.")
    print(f"The longest wait with no lane was {outcomes.longest_silence_ns(history) / 1e6:.0f} ms.")

    findings = judge(history)
    for promise in promises_tested(history):
        _report_promise(history, promise, findings)
    status, why = conclude(history, findings, [what for what in counts if not counts[what]])
    if why:
        print(why)
    return status


def _report_promise(history, promise, findings):
    rules = [rule for rule in RULES if rule.promise is promise]
    judged = [rule for rule in rules if rule in findings.violations]
    doubted = any(findings.violations[r] or (r.timed and starvation(history)) for r in judged)
    word = "not judged" if doubted or not judged else "kept"
    print(f"{'BROKEN' if findings.broken.intersection(rules) else word:>10}  {promise.value}")
    for rule in rules:
        if rule not in judged:
            print(f"    {rule.__name__} measures time, and is left out")
        violations = findings.violations.get(rule, [])
        for violation in violations[:EXAMPLES]:
            print(f"    {rule.__name__} ({len(violations)} in all): {violation}")


def _percentages(history, spans_of):
    return ", ".join(f"{share:.1%}" for share in shares(history, spans_of).values())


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
