"""Runs `stile-bench pair` over Stile and its peers, alternately, and compares them."""

import argparse
import dataclasses
import json
import os
import platform
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import plan
import summary

ROOT = Path(__file__).resolve().parents[2]
VIAS = ("stile", "sockets", "ucx", "libfabric")


def parse_arguments():
    names = list(plan.cases(stile_threads=0))
    parser = argparse.ArgumentParser(prog="./dev bench", description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--rounds", type=int, default=5, help="default: 5")
    add("--seconds", type=float, default=2, help="of each run; default: 2")
    add("--idle-seconds", type=float, default=10, help="before a cold handoff; default: 10")
    add("--cases", nargs="+", choices=names, default=names, metavar="CASE", help=", ".join(names))
    add("--via", nargs="+", choices=VIAS, default=VIAS, metavar="VIA", help=", ".join(VIAS))
    add("--earlier", type=Path, metavar="PROGRAM", help="another stile-bench, to run Stile in too")
    add("--plots", action="store_true", help="draw comparison.png too")
    add("--out", type=Path, default=ROOT / "build/comparison", help="default: build/comparison")
    add("--program", type=Path, default=ROOT / "build/stile-bench", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.rounds < 1:
        parser.error("--rounds is at least 1")
    return arguments


def run_pair(program, options):
    """One run. A failure or a wrong answer ends the whole comparison."""
    with tempfile.NamedTemporaryFile("r") as result:
        command = [str(program), "pair", *options.split()]
        done = subprocess.run([*command, "--json", result.name], stdout=subprocess.PIPE, text=True)
        if done.returncode != 0:
            sys.exit(f"{done.stdout}failed: {' '.join(command)}")
        return json.load(result)


def output_of(*command):
    try:
        return subprocess.run(command, capture_output=True, text=True, cwd=ROOT).stdout.strip()
    except OSError:
        return ""


def describe_machine():
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return {
        "cpu": model[1] if model else platform.machine(),
        "cores": len(os.sched_getaffinity(0)),
        "memory_gib": round(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30),
        "kernel": platform.release(),
        "congestion_control": Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip(),
        "load_before": round(os.getloadavg()[0], 1),
        "commit": output_of("git", "describe", "--always", "--dirty") or "unknown",
        "ucx": output_of("pkg-config", "--modversion", "ucx"),
        "libfabric": output_of("pkg-config", "--modversion", "libfabric"),
    }


def conditions_of(machine, arguments):
    return (
        "{cpu}, {cores} cores, {memory_gib} GiB, Linux {kernel} ({congestion_control}), loopback, "
        "load {load_before} before. Stile {commit}, UCX {ucx}, libfabric {libfabric}; "
        "{rounds} rounds of {seconds:g} s."
    ).format(**machine, rounds=arguments.rounds, seconds=arguments.seconds)


def schedule(cases, arguments):
    """Yields (case, entrant, program, options) for each run of a round."""
    timing = f"--seconds {arguments.seconds} --idle-seconds {arguments.idle_seconds}"
    for name in dict.fromkeys(arguments.cases):
        for entrant, own_options in cases[name].entrants.items():
            options = f"{cases[name].options} {own_options} {timing}"
            via = re.search(r"--via (\w+)", options)
            if (via[1] if via else "stile") in arguments.via:
                yield name, entrant, arguments.program, options
            if entrant == "stile" and arguments.earlier:
                yield name, plan.EARLIER, arguments.earlier, options


def measure(cases, arguments):
    steps = list(schedule(cases, arguments))
    runs = {}
    for number in range(arguments.rounds):
        # Every other round goes backwards, so that nobody always follows the same run.
        for case, entrant, program, options in steps[:: -1 if number % 2 else 1]:
            run = run_pair(program, options)
            runs.setdefault(case, {}).setdefault(entrant, []).append(run)
            figures = f"{summary.number(run['per_s'])}/s, p50 {summary.number(run['p50_us'])} µs"
            print(f"round {number + 1}, {case}, {entrant}: {figures}", flush=True)
    return runs


def main():
    arguments = parse_arguments()
    machine = describe_machine()
    conditions = conditions_of(machine, arguments)
    trial = run_pair(arguments.program, "--seconds 0 --warm-up-seconds 0 --ring-mib 4")
    cases = plan.cases(stile_threads=trial["threads"])
    runs = measure(cases, arguments)

    ratios = summary.ratios(runs)
    record = {"machine": machine, "ratios": list(map(dataclasses.asdict, ratios)), "runs": runs}
    arguments.out.mkdir(parents=True, exist_ok=True)
    (arguments.out / "comparison.json").write_text(json.dumps(record, indent=1) + "\n")
    (arguments.out / "comparison.md").write_text(summary.markdown(conditions, cases, runs))
    if arguments.plots:
        import plots  # Only this needs matplotlib.

        plots.draw(arguments.out / "comparison.png", conditions, cases, runs)
    print(f"\nWritten to {arguments.out}\n{conditions}")
    print(summary.plain_table(summary.ratio_rows(ratios)))


main()
