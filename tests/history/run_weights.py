#!/usr/bin/python3
"""Sends versions of weights to a fleet of processes under faults, and judges the history."""

import argparse
import json
import os
import sys
from pathlib import Path

from checker.verdict import FAILED, PASSED, SKIPPED
from driver.network import Unavailable
from weights_check import rules
from weights_check.fleet import Fleet, isolate


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", type=Path, help="the folder that holds the package stile")
    parser.add_argument("history", type=Path, help="the file that the history goes to")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="of every episode")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = f"{options.modules.resolve()}:{Path(__file__).resolve().parent}"
    try:
        isolate()
    except Unavailable as reason:
        print(f"Skipped: {reason}")
        return SKIPPED
    with options.history.open("w") as file, Fleet(file, options.seed) as fleet:
        fleet.play(options.rounds)
    history = [json.loads(line) for line in options.history.read_text().splitlines()]

    failed = False
    for case, count in rules.exercised(history).items():
        print(f"{count:>10}  {case}")
        failed |= count == 0
    for rule, forge in rules.FORGERIES.items():
        violations = list(rule(history))
        is_blind = not list(rule(forge(history)))
        print(f"{'BROKEN' if violations else 'BLIND' if is_blind else 'kept':>10}  {rule.__name__}")
        for violation in violations[:3]:
            print(f"{'':12}{violation}")
        failed |= bool(violations) or is_blind
    return FAILED if failed else PASSED


if __name__ == "__main__":
    sys.exit(main())
