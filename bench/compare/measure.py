"""Runs the cases of a suite, round by round."""

import json
import os
import platform
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from plan import EARLIER
from records import Record


class Failed(Exception):
    """A run failed, or gave a wrong answer."""


def output_of(*command):
    try:
        done = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parent)
        return done.stdout.strip()
    except OSError:
        return ""


def describe_conditions(options):
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    commit = options.commit or output_of("git", "describe", "--always", "--dirty") or "unknown"
    parts = [
        model[1] if model else platform.machine(),
        f"{len(os.sched_getaffinity(0))} cores",
        "Linux " + ".".join(platform.release().split(".")[:2]),
        f"Stile {commit}",
    ]
    if options.suite == "pair":
        for name in ("UCX", "libfabric"):
            if name.lower() in options.via:
                parts.append(f"{name} {output_of('pkg-config', '--modversion', name.lower())}")
    if options.seconds:
        parts.append(f"runs of {options.seconds:g} s")
    if options.quick:
        parts.append("toy sizes: not a measurement")
    return ", ".join(parts)


def call(program, arguments, may_be_late=False, cores=None):
    """Returns the JSON that it wrote, if any."""
    allowed = sorted(os.sched_getaffinity(0))[:cores]
    with tempfile.NamedTemporaryFile("r") as file:
        command = [str(program), *shlex.split(arguments)]
        done = subprocess.run(
            [*command, "--json", file.name],
            stdout=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: os.sched_setaffinity(0, allowed),
        )
        result = json.loads(file.read() or "null")
    if done.returncode == 0:
        return result
    if may_be_late and result and result["handoffs"]["unfinished"]:
        if not any(result["wrong"].values()):
            return result
    print(done.stdout, file=sys.stderr)
    raise Failed(f"failed: {shlex.join(command)}")


def is_wanted(name, run, options):
    if name.startswith(EARLIER):
        return options.earlier is not None
    via = re.search(r"--via (\w+)", run.arguments)
    return (via[1] if via else "stile") in options.via


def run_round(case, number, options):
    """Returns the round's figures, and each run's whole JSON."""
    runs = {name: run for name, run in case.runs.items() if is_wanted(name, run, options)}
    size = case.quick if options.quick else case.size
    seed = options.seed + number
    results = {}
    with tempfile.TemporaryDirectory() as scratch:
        size = size.format(seconds=f"{options.seconds or case.seconds:g}")
        places = {"size": size, "seed": seed, "scratch": scratch}
        if case.prepare:
            places |= case.prepare(lambda text: call(options.build / "stile-bench", text), **places)
        # Every other round goes backwards, so that nobody always follows the same run.
        for name in list(runs)[:: 1 if seed % 2 else -1]:
            run = runs[name]
            program = options.earlier if name.startswith(EARLIER) else options.build / run.program
            arguments = run.arguments.format(**places)
            results[name] = call(program, arguments, run.may_be_late, case.cores)
    figures = {
        ".".join(filter(None, (name, figure))): read(results[name])
        for name, run in runs.items()
        for figure, read in run.figures.items()
    }
    return {"seed": seed, **figures}, results


def rounds(suite, options):
    """Yields a Record, and the JSON behind it, for each round of each case. Raises Failed."""
    conditions = describe_conditions(options)
    for number in range(options.rounds):
        for name in options.cases:
            if not options.brief:
                print(f"round {number + 1} of {options.rounds}: {name}", file=sys.stderr)
            figures, results = run_round(suite.CASES[name], number, options)
            yield Record(name, conditions, figures), results
