#!/usr/bin/python3
"""Runs transfers, notifications, grants and inboxes under real faults, and judges the history."""

import argparse
import os
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

from checker.verdict import FAILED, PASSED, SKIPPED
from driver.network import Network, Unavailable
from driver.one_host import OneHost
from nixl_check.check import NIXL
from transfer_check import device, forgeries, rules
from transfer_check.faults import Cluster, OneHostCluster
from transfer_check.history import History

KEPT = ("driver.jsonl", "life-*.jsonl", "life-*.stderr")
EXAMPLES = 3
PLAIN = SimpleNamespace(
    cluster=Cluster,
    load=History.load,
    untimed=rules.UNTIMED,
    timed=rules.TIMED,
    exercised=rules.exercised,
    forgeries=forgeries.of_everything,
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", type=Path, help="the folder that holds the package stile")
    parser.add_argument("directory", type=Path, help="where the history goes, replacing any other")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="go on dealing faults this long")
    parser.add_argument("--short", action="store_true", help="five faults, and no rule of time")
    parser.add_argument("--judge", action="store_true", help="only judge the history that is there")
    through_nixl = {"action": "store_const", "const": NIXL, "default": PLAIN, "dest": "check"}
    parser.add_argument("--nixl", **through_nixl, help="with clients that use stile.nixl")
    parser.add_argument("--cuda", type=Path, help="a stand-in driver, to have all the memory")
    parser.add_argument("--one-host", action="store_true", help="so that the nodes use movers")
    return parser.parse_args()


def record(options: argparse.Namespace) -> None:
    scratch = options.directory.resolve() / "scratch"
    scratch.mkdir(parents=True, exist_ok=True)
    for file in [file for pattern in KEPT for file in options.directory.glob(pattern)]:
        file.unlink()
    network = (OneHost if options.one_host else Network)(scratch)
    print(f"Seed {options.seed}; the history goes to {options.directory}", flush=True)
    os.environ["PYTHONPATH"] = f"{options.modules.resolve()}:{Path(__file__).resolve().parent}"
    if options.cuda:
        os.environ[device.VARIABLE] = str(options.cuda.resolve())
    for threshold in ("MMAP", "TRIM"):  # Or NumPy's temporaries cost more than the transfers.
        os.environ[f"MALLOC_{threshold}_THRESHOLD_"] = str(32 << 20)
    cluster = OneHostCluster if options.one_host else options.check.cluster
    try:
        cluster(network, scratch, options.seed).play(options.seconds, options.short)
    finally:
        for file in [file for pattern in KEPT for file in scratch.glob(pattern)]:
            shutil.move(file, options.directory)


def report(check: SimpleNamespace, history: History, short: bool) -> int:
    exercised = check.exercised(history)
    for case, count in exercised.items():
        print(f"{count:>10}  {case}" + ("" if count else "   NOT EXERCISED"))
    found = {rule: list(rule(history)) for rule in check.untimed + (() if short else check.timed)}
    for rule, violations in found.items():
        print(f"{'BROKEN' if violations else 'kept':>10}  {rule.__name__}")
        for violation in violations[:EXAMPLES]:
            print(f"    ({len(violations)} in all) {violation}".replace("namespace", ""))
    excused = history.with_gaps_as_stops()
    excused.transfers = found.get(rules.every_transfer_ends_in_time, [])  # The rest need no excuse.
    late = [rule for rule in rules.OF_LATENESS if found.pop(rule, None)]
    if any(found.values()) or any(list(rule(excused)) for rule in late):
        return FAILED
    missed = forgeries.missed(history, check.untimed + check.timed, check.forgeries(history))
    print(*missed or ["Every forgery was caught."], sep="\n")
    if missed or not (short or all(exercised.values())):
        return FAILED
    if late:
        print("Not judged: work ended late, but only while clients waited for a core.")
        return SKIPPED
    return PASSED


def main() -> int:
    options = parse_arguments()
    try:
        if not options.judge:
            record(options)
    except Unavailable as why:
        print(f"Skipped: {why}. This check needs root, iproute2 and nftables.")
        return SKIPPED
    for file in options.directory.glob("life-*.stderr"):
        if text := file.read_text():
            print(f"{file.name} ends with:\n{text[-1500:]}")
    history = options.check.load(options.directory)
    if options.one_host:
        pulled_bytes = sum(each.pulled_bytes for each in history.of["finished"])
        print(f"{pulled_bytes:>10}  bytes that the last lives pulled")
        if pulled_bytes == 0:
            return FAILED
    return report(options.check, history, options.short)


if __name__ == "__main__":
    sys.exit(main())
