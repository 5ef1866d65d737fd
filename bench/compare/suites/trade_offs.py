"""The defaults beside the designs that they beat, at loopback and at a 2 ms round trip."""

from plan import Case
from plots import Panel
from suites.replays import (
    TRAIN_P50,
    TRAIN_P99,
    cpu_ms,
    reissued_percent,
    replay,
    write_quiet_pair,
    write_trains,
)
from tables import grid, less

TITLE = "Trade-offs"
PLOT = "trade-offs.png"

# For each: what the tables call it, its options, and its program.
DESIGNS = {
    "default": ("the defaults", "", "stile-bench"),
    "blocking": ("all-lane blocking flush", "--blocking-flush", "stile-bench"),
    "flush": ("flush and queue", "", "stile-bench-flush"),
    "release": ("release, no fence", "--release", "stile-bench"),
    "patient": ("reissue after 5 + 5 ms", "", "stile-bench-patient"),
    "eager": ("reissue after 0.2 + 0.1 ms", "", "stile-bench-eager"),
}
REISSUING = ("default", "patient", "eager")
DISTANCES = {"": "loopback", "-2ms": "2 ms round trip"}
TIMES = {"p50": TRAIN_P50, "p99": TRAIN_P99}


def run(design, variant, figures, rtt_us):
    _, options, program = DESIGNS[design]
    options = f"{options} --rtt-us {rtt_us}"
    return replay(variant, figures, options, program=program, may_be_late=design != "default")


def crowded(scale, rtt_us):
    runs = {}
    for design in DESIGNS:
        figures = TIMES | {"cpu": cpu_ms}
        if design in REISSUING:
            figures["again"] = reissued_percent
        runs[design] = run(design, "control", figures, rtt_us)
    toy = "--nodes 8 --seconds 1 --scale 0.2 --block-bytes 131072"
    return Case(runs, f"--seconds 1 --scale {scale}", toy, prepare=write_trains)


def stalled(rtt_us):
    runs = {design: run(design, "stall", TIMES, rtt_us) for design in (*REISSUING, "flush")}
    runs["absent"] = run("default", "kill", TIMES, rtt_us)
    return Case(runs, "20", "3", prepare=write_quiet_pair)


CASES = {
    "crowded": crowded(scale=2, rtt_us=0),
    "crowded-2ms": crowded(scale=1, rtt_us=2000),  # The relay needs the other half of the machine.
    "stalled": stalled(rtt_us=0),
    "stalled-2ms": stalled(rtt_us=2000),
}
LABELS = {design: label for design, (label, _, _) in DESIGNS.items()} | {"absent": "lane absent"}


def over_default(rounds, design, figure):
    return rounds(f"{design}.{figure}") / rounds(f"default.{figure}")


def times(rounds, design):
    return [less(f"{figure}, ms", rounds(f"{design}.{figure}")) for figure in TIMES]


def tables(results):
    for suffix, distance in DISTANCES.items():
        rounds = results[f"crowded{suffix}"]
        entries = {
            LABELS[design]: [
                *times(rounds, design),
                less("p99 over the defaults'", over_default(rounds, design, "p99")),
                less("CPU a handoff, ms", rounds(f"{design}.cpu")),
                less("Reissued, %", rounds(f"{design}.again")),
            ]
            for design in DESIGNS
        }
        yield grid(f"Uneven trains, {distance}", entries)
    for suffix, distance in DISTANCES.items():
        rounds = results[f"stalled{suffix}"]
        entries = {label: times(rounds, design) for design, label in LABELS.items()}
        yield grid(f"8 blocks through a 50 ms stall, {distance}", entries)


def panels(results):
    # Each round has a trace of its own, so only ratios can share a plot.
    for figure, unit in (("p99", "train p99"), ("cpu", "CPU a handoff")):
        for suffix, distance in DISTANCES.items():
            rounds = results[f"crowded{suffix}"]
            bars = {LABELS[design]: over_default(rounds, design, figure) for design in DESIGNS}
            yield Panel(f"Uneven trains, {distance}", f"{unit}, over the defaults'", bars)
    for suffix, distance in DISTANCES.items():
        rounds = results[f"stalled{suffix}"]
        bars = {label: rounds(f"{design}.p50") for design, label in LABELS.items()}
        yield Panel(f"A 50 ms stall, {distance}", "8 blocks, p50, ms", bars)
