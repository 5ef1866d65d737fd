"""The rows by which lane policy is judged. Each is a time or a CPU cost over that of a control.

All but `free` need root.
"""

from dataclasses import replace

from plan import EARLIER, Case, Run, at, in_ms
from plots import Panel
from suites.replays import TRAIN_P50, TRAIN_P99, cpu_ms, on_links, replay, write_prefill
from tables import against_targets, grid, less

TITLE = "The scoreboard"
PLOT = "scoreboard.png"
ROUNDS = 3

COSTS = {"p50": TRAIN_P50, "p99": TRAIN_P99, "cpu": cpu_ms}
BESIDE_SOCKETS = {"stile": ("control", COSTS), "sockets": ("control", COSTS, "--plain-sockets")}
BESIDE_ABSENT = {"stile": ("run", COSTS), "absent": ("absent", COSTS)}
SLOW_MBIT = (2500, 250)
TRAINS = {"control": "No fault", "stall": "Stalled for 50 ms", "drop": "Silently dropped"}
COMPANY = {"alone": "Alone", "beside": "Beside a slow peer"}


def eight_nodes(scenario, links, runs):
    return on_links(scenario, links, runs, nodes=8, seconds=8)


def program(arguments, figures, size, quick, seconds=0):
    return Case({"": Run(f"scenario {arguments} {{size}}", figures)}, size, quick, seconds)


def slower_than_dead(result):
    return 1 / min(at(f"targets.{mbit}_mbit_to_dead.value")(result) for mbit in SLOW_MBIT)


CASES = {
    "free": Case(
        {
            "stile": replay("run", COSTS, "--ring-mib 64"),
            "sockets": replay("control", COSTS, "--ring-mib 64 --plain-sockets"),
            EARLIER: replay("run", COSTS, "--ring-mib 64", may_be_late=True),
        },
        "{seconds} 2097152",
        "1 65536",
        seconds=20,
        prepare=write_prefill,
    ),
    "port": eight_nodes("fleet", "--link-mbit 3000 --queue-ms 20", BESIDE_ABSENT),
    "rails": eight_nodes("fleet", "--link-mbit 1000 --link-per lane --queue-ms 20", BESIDE_ABSENT),
    "full": on_links("fleet --load 0.85", "--link-mbit 300 --queue-ms 20", BESIDE_SOCKETS),
    "cores": replace(
        eight_nodes("fleet --scale 1.6", "--link-mbit 1000000", BESIDE_SOCKETS), cores=4
    ),
    "pull": program(
        "pull",
        {"ms": in_ms("targets.round_us.value"), "ratio": at("targets.round_to_needed.value")},
        "",
        "--nodes 3 --block-bytes 262144",
    ),
    # With stamps, the pace is the transport's, and not that of the one thread that fills blocks.
    "slow": program(
        f"lanes --lane-mbit {','.join(map(str, SLOW_MBIT))} --loopback --puts 1 --check stamps",
        {"dead": at("targets.dead_per_s.value"), "ratio": slower_than_dead},
        "--seconds {seconds}",
        "--seconds 0.2 --block-bytes 262144",
        seconds=4,
    ),
    "neighbour": program(
        "neighbour",
        {
            f"{company}.{train}": in_ms(f"targets.{company}_{train}_us.value")
            for company in COMPANY
            for train in TRAINS
        },
        "",
        "--rounds 1 --block-bytes 65536",
    ),
}


def ratios(results):
    def over(control, row, figure):
        return results[row](f"stile.{figure}") / results[row](f"{control}.{figure}")

    neighbour = results["neighbour"]
    failover = neighbour("beside.drop") / neighbour("alone.drop")
    return (
        less("free: p99, over plain sockets' with no fault", over("sockets", "free", "p99")),
        less("free: CPU, over plain sockets'", over("sockets", "free", "cpu")),
        less("free: p99, over the baseline's", over(EARLIER, "free", "p99"), 1),
        less("free: CPU, over the baseline's", over(EARLIER, "free", "cpu"), 1.05),
        less("port: p99, over that with the lane absent", over("absent", "port", "p99"), 1.3),
        less("rails: p99, over that with the lane absent", over("absent", "rails", "p99"), 1.3),
        less("full: p50, over plain sockets'", over("sockets", "full", "p50")),
        less("full: p99, over plain sockets'", over("sockets", "full", "p99"), 1),
        less("full: CPU, over plain sockets'", over("sockets", "full", "cpu"), 1.8),
        less("cores: p99, over plain sockets'", over("sockets", "cores", "p99"), 1.6),
        less("cores: CPU, over plain sockets'", over("sockets", "cores", "cpu"), 1.4),
        less("pull: time, over what the links need", results["pull"]("ratio"), 1.15),
        less("slow: time, over that with the lane dead", results["slow"]("ratio"), 1.15),
        less("neighbour: a failover, over one with no slow peer", failover, 1.3),
    )


def tables(results):
    neighbour = results["neighbour"]
    stall_ms = neighbour("alone.stall") - neighbour("alone.control")
    yield against_targets(
        "Each figure over its control's in the same round",
        *ratios(results),
        less("What a 50 ms stall adds on a quiet path, ms", stall_ms, 10),
    )
    yield grid(
        "`neighbour`: a train of 8 blocks with one lane out, p50 in ms",
        {
            name: [less(label, neighbour(f"{company}.{train}")) for train, label in TRAINS.items()]
            for company, name in COMPANY.items()
        },
    )


def panels(results):
    for ratio in ratios(results):
        row, unit = ratio.label.split(": ")
        yield Panel(row, unit, {"Stile": ratio.series}, ratio.bound)
