#!/usr/bin/python3
"""Tests the checker: forges one detail of a real history at a time, and expects a rule to object.

Every rule must have a forgery. The argument is the directory of a run that passed. A congested
run has forgeries of its own.
"""

import math
import sys
from pathlib import Path

import checker
from forgeries import CONGESTED_FORGERIES, FORGERIES, Forger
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


def main():
    directory = Path(sys.argv[1])
    if not (directory / "driver.jsonl").exists():
        print("Skipped: the run that makes the history was skipped.")
        return SKIPPED
    forger = Forger(checker.load(directory))
    problems = [
        f"{rule.__name__} has no forgery"
        for rule in checker.RULES
        if all(rule is not its_rule for _, its_rule in FORGERIES + CONGESTED_FORGERIES)
    ]
    verdicts = checker.judge(forger.history)
    for _, found in verdicts.values():
        for rule in (rule for rule in found if found[rule]):
            print(f"{rule.__name__} objects to the true history, so its forgeries prove nothing")
    forgeries = CONGESTED_FORGERIES if forger.history.congested else FORGERIES
    problems += [] if forger.history.congested else stolen_time_keeps_no_promise(forger)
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
