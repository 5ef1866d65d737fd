#!/usr/bin/python3
"""Tests the checker: forges one detail of a real history at a time, and expects a rule to object.

Every rule must have a forgery. The argument is the directory of a run that did not fail. A
congested run has forgeries of its own, and so has a wide one.
"""

import sys
from pathlib import Path

import checker
from checker.parallel import parallel_map
from checker.verdict import FAILED, PASSED, SKIPPED
from forgeries import CONGESTED_FORGERIES, FORGERIES, WIDE_FORGERIES, Forger
from forgeries.verdicts import wrong_verdicts


def forgeries_for(history):
    if history.wide:
        return WIDE_FORGERIES
    return CONGESTED_FORGERIES if history.congested else FORGERIES


def rules_without_a_forgery():
    forged = {rule for _, rule in FORGERIES + CONGESTED_FORGERIES + WIDE_FORGERIES}
    return [f"{rule.__name__} has no forgery" for rule in checker.RULES if rule not in forged]


def objectors(forger, findings, rules):
    """The rules that object with nothing forged, so that their forgeries would prove nothing.

    A forgery takes away the machine's excuses. A starved history may have needed them.
    """
    found = {rule for rule in rules if findings.violations[rule]}
    if checker.starvation(forger.history):
        forger.idle_machine()
        found |= {rule for rule in rules if rule.timed and any(rule(forger.history))}
        forger.restore()
    return found


def missed(forger, forgeries):
    def is_caught(pair):
        forgery, rule = pair
        forgery(forger)
        caught = any(rule(forger.history))
        forger.restore()
        return caught

    for (forgery, rule), caught in zip(forgeries, parallel_map(is_caught, forgeries)):
        if not caught:
            yield f"{rule.__name__} missed it when {forgery.__name__}"


def main():
    directory = Path(sys.argv[1])
    if not (directory / "driver.jsonl").exists():
        print("Skipped: the run that makes the history was skipped.")
        return SKIPPED
    history = checker.load(directory)
    starved = checker.starvation(history)
    if starved and not all(checker.exercised(history).values()):
        print(f"Not judged: the history lacks cases to forge, since {starved}.")
        return SKIPPED
    forger, findings = Forger(history), checker.judge(history)
    if findings.broken:
        print("The true history breaks", *(rule.__name__ for rule in findings.broken))
        return FAILED

    own = forgeries_for(history)
    due = [(forgery, rule) for forgery, rule in own if rule in findings.violations]
    unsound = objectors(forger, findings, {rule for _, rule in due})
    forgeries = [(forgery, rule) for forgery, rule in due if rule not in unsound]
    problems = [*rules_without_a_forgery(), *missed(forger, forgeries)]
    if own is FORGERIES:
        problems += wrong_verdicts(forger)
    rules = {rule for _, rule in forgeries}
    print(f"{len(forgeries)} forgeries for {len(rules)} rules", *problems, sep="\n")
    if problems:
        return FAILED
    if unsound:
        names = ", ".join(sorted(rule.__name__ for rule in unsound))
        print(f"Not judged: the machine was too busy for the forgeries of {names}.")
        return SKIPPED
    return PASSED


if __name__ == "__main__":
    sys.exit(main())
