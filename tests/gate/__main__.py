"""Runs the tests of some builds together, in stages, and says what was not put to the test."""

import argparse
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import stages
import verdict

EVERY_NAME = "."


def parse_arguments():
    parser = argparse.ArgumentParser(prog="./dev test", description=__doc__, allow_abbrev=False)
    parser.add_argument("--build", type=Path, action="append", required=True, help="its folder")
    parser.add_argument("-R", metavar="PATTERN", default=EVERY_NAME, help="only those that match")
    parser.add_argument("-E", metavar="PATTERN", default="^$", help="none of those that match")
    parser.add_argument("--beside", metavar="COMMAND", help="a check to run on spare cycles")
    parser.add_argument(
        "--also", metavar="COMMAND", action="append", default=[], help="a check to run at the end"
    )
    parser.add_argument("--quick", action="store_true", help="only the untimed stage")
    parser.add_argument(
        "--strict",
        action="store_true",
        help=f"on {verdict.CORES_FOR_EVERY_TEST} cores or more, an unexpected skip fails",
    )
    return parser.parse_known_args()


class Beside:
    """A command that gets only the cycles that no test wants. Its outcome counts as a test's."""

    def __init__(self, command):
        self._name = command
        self._output = tempfile.TemporaryFile("w+", errors="replace")
        self._process = subprocess.Popen(
            [*stages.ON_SPARE_CYCLES, *shlex.split(command)],
            stdout=self._output,
            stderr=subprocess.STDOUT,
        )

    def outcome(self):
        status = verdict.Status.FAILED if self._process.wait() else verdict.Status.PASSED
        self._output.seek(0)
        output = self._output.read()
        print(output, end="")
        return verdict.Outcome(self._name, status, output)


def select_tests(options, ctest_arguments):
    selection = ["-R", options.R, "-E", options.E, *ctest_arguments]
    with ThreadPoolExecutor() as pool:
        by_build = list(pool.map(list, (stages.list_tests(b, selection) for b in options.build)))
    # A pattern may name a test that only some builds have.
    if not (all if options.R == EVERY_NAME else any)(by_build):
        sys.exit("A build has no tests, or none that match.")
    tests = [test for each in by_build for test in each]
    # One's success would hide the other's failure.
    if twins := [name for name, n in Counter(test.name for test in tests).items() if n > 1]:
        sys.exit(f"More than one test is called {twins[0]}.")
    return tests


def say_what_is_left_out(tests):
    counts = Counter(stages.HISTORY if test.needs_a_history else test.stage for test in tests)
    print("Left out, for ./dev test --all:")
    for stage, count in sorted(counts.items()):
        print(f"  {stage} tests: {count}")
    print("  the sanitizers, and lint of what has not changed")


def main():
    def run(name, chosen, cores, wrapper=()):
        if not chosen:
            return []
        print(f"\nStage '{name}': {len(chosen)} tests on {cores} cores", flush=True)
        folder = options.build[0] / "stages" / name
        report = stages.run(chosen, folder, cores, ctest_arguments, wrapper)
        return list(verdict.read_outcomes(report, [test.name for test in chosen]))

    def use_spare_cycles():
        simulated = [test for test in tests if test.is_simulated]
        found = run("simulated", simulated, max(1, cores // 2), stages.ON_SPARE_CYCLES)
        # Only then, or it would take half of their cycles, and they have time limits.
        return found + ([Beside(options.beside).outcome()] if options.beside else [])

    options, ctest_arguments = parse_arguments()
    cores = len(os.sched_getaffinity(0))
    tests = select_tests(options, ctest_arguments) + list(map(stages.from_command, options.also))
    if options.quick:
        left_out = [test for test in tests if not test.is_quick]
        if not (tests := [test for test in tests if test.is_quick]):
            sys.exit("No untimed test matches. ./dev test runs the others.")

    outcomes, seconds = [], {}
    for stage in stages.STAGES:
        began = time.monotonic()
        chosen = [test for test in tests if test.stage == stage and not test.is_simulated]
        with ThreadPoolExecutor() as pool:
            spare = pool.submit(use_spare_cycles) if stage == stages.UNTIMED else None
            outcomes += run(stage, chosen, cores)
            outcomes += spare.result() if spare else []
        seconds[stage] = time.monotonic() - began

    print("\nSeconds:", ", ".join(f"{stage} {took:.0f}" for stage, took in seconds.items()))
    if options.quick:
        say_what_is_left_out(left_out)
    return verdict.report(outcomes, options.strict and cores >= verdict.CORES_FOR_EVERY_TEST)


sys.exit(main())
