#!/usr/bin/python3
"""Tests the checker: forges one detail of a real history at a time, and expects a rule to object.

Every rule must have a forgery. The argument is the directory of a run that passed. A congested
run has forgeries of its own, and so has a wide one.
"""

import contextlib
import io
import math
import sys
from pathlib import Path

import checker
from checker import wide_coverage
from forgeries import CONGESTED_FORGERIES, FORGERIES, WIDE_FORGERIES, Forger
from forgeries.contents import a_put_lands_after_revoke
from forgeries.errors import an_endpoint_waits_on_though_its_peer_has_restarted

SKIPPED = 77


def stolen_time_keeps_no_promise(f):
    """It turns a missed deadline into no verdict, and does nothing for a wrong answer."""
    for forgery, stolen, expected in [
        (an_endpoint_waits_on_though_its_peer_has_restarted, [], 1),
        (an_endpoint_waits_on_though_its_peer_has_restarted, [(0, math.inf)], SKIPPED),
        (a_put_lands_after_revoke, [(0, math.inf)], 1),
    ]:
        promise = next(rule.promise for each, rule in FORGERIES if each is forgery)
        for life in f.history.lives.values():
            f.set(life, stolen=stolen)
        forgery(f)
        status = checker.exit_status(checker.judge(f.history, [promise]))
        if status != expected:
            yield f"{forgery.__name__}, with {stolen} stolen, gives status {status}"
        f.restore()


def a_run_without_streams_does_not_pass(f):
    """It fails, unless its threads were kept waiting for cores. That excuses no wrong answer."""
    for waited_ns, wrong, expected in [(0, False, 1), (1, False, SKIPPED), (1, True, 1)]:
        for life in f.history.lives.values():
            f.set(life, widths=[])
        for strike in f.history.records["strike"]:
            f.set(strike, ran_ns=1, waited_ns=waited_ns)
        f.set(f.history, records={**f.history.records, "in_vain": []})
        f.set(f.record("widening"), cores=wide_coverage.FEWEST_CORES)
        if wrong:
            a_put_lands_after_revoke(f)
        with contextlib.redirect_stdout(io.StringIO()):
            status = checker.report(f.history)
        if status != expected:
            yield f"a run without streams, with {waited_ns=} and {wrong=}, gives status {status}"
        f.restore()


def main():
    directory = Path(sys.argv[1])
    if not (directory / "driver.jsonl").exists():
        print("Skipped: the run that makes the history was skipped.")
        return SKIPPED
    forger = Forger(checker.load(directory))
    if forger.history.wide and not all(wide_coverage.measure(forger.history).values()):
        print("Skipped: the run that makes the history did not exercise everything.")
        return SKIPPED
    every_forgery = FORGERIES + CONGESTED_FORGERIES + WIDE_FORGERIES
    problems = [
        f"{rule.__name__} has no forgery"
        for rule in checker.RULES
        if all(rule is not its_rule for _, its_rule in every_forgery)
    ]
    verdicts = checker.judge(forger.history)
    for _, found in verdicts.values():
        for rule in (rule for rule in found if found[rule]):
            print(f"{rule.__name__} objects to the true history, so its forgeries prove nothing")
    if forger.history.wide:
        forgeries = WIDE_FORGERIES
        problems += a_run_without_streams_does_not_pass(forger)
    elif forger.history.congested:
        forgeries = CONGESTED_FORGERIES
    else:
        forgeries = FORGERIES
        problems += stolen_time_keeps_no_promise(forger)
    for forgery, rule in forgeries:
        forgery(forger)
        if not any(rule(forger.history)):
            problems.append(f"{rule.__name__} missed it when {forgery.__name__}")
        forger.restore()
    rules = {rule for _, rule in forgeries}
    print(f"{len(forgeries)} forgeries for {len(rules)} rules", *problems, sep="\n")
    return 1 if problems else checker.exit_status(verdicts)


if __name__ == "__main__":
    sys.exit(main())
