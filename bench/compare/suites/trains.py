"""Train times while lanes stall and die."""

from plan import EARLIER, Case, at, in_ms
from plots import Panel
from suites.replays import (
    FAILED,
    LANE_FAULTS,
    TRAIN_P50,
    TRAIN_P99,
    cpu_ms,
    reissued_percent,
    replay,
    write_quiet_pair,
    write_trains,
)
from tables import against_targets, grid, less

TITLE = "Trains, while lanes stall and die"
PLOT = "trains.png"

OVERALL = {"p50": TRAIN_P50, "p99": TRAIN_P99, "cpu": cpu_ms}
AFFECTED = {"hit": in_ms("train_us.affected.p99")}
BYSTANDERS = {"others": in_ms("train_us.bystander.p99")}
CALLS = {"call": at("call_us.p999")}
TOY = "--nodes 8 --seconds 2 --scale 0.5 --block-bytes 131072"
OUTAGES = {"control": "No fault", "kill": "Killed", "stall": "Stalled", "drop": "Silently dropped"}

CASES = {
    "trains": Case(
        {
            "run": replay("run", OVERALL | AFFECTED | BYSTANDERS | CALLS | {"failed": FAILED}),
            "control": replay("control", {"p99": TRAIN_P99} | CALLS),
            "absent": replay("absent", AFFECTED),
            EARLIER: replay("run", OVERALL | AFFECTED | BYSTANDERS, may_be_late=True),
        },
        "--seconds {seconds}",
        TOY,
        seconds=20,
        prepare=write_trains,
    ),
    "saturated": Case(
        {"": replay("control", {"reissued": reissued_percent})},
        "--seconds 1 --scale 3",
        TOY,
        prepare=write_trains,
    ),
    "quiet": Case(
        {
            prefix + variant: replay(variant, {"": TRAIN_P50}, may_be_late=bool(prefix))
            for prefix in ("", f"{EARLIER}-")
            for variant in ("control", *LANE_FAULTS)
        },
        "20",
        "3",
        prepare=write_quiet_pair,
    ),
}


def bystanders_over_bound(trains):
    return trains("run.others") / (trains("control.p99") * 1.2 + 1)


def tables(results):
    trains, quiet = results["trains"], results["quiet"]
    yield against_targets(
        "32 nodes, a fault every second; a seed for each round",
        less("Train p99, ms", trains("run.p99")),
        less("...the baseline's", trains(f"{EARLIER}.p99")),
        less("...with no fault", trains("control.p99")),
        less("Train p50, ms", trains("run.p50")),
        less("...the baseline's", trains(f"{EARLIER}.p50")),
        less("Affected trains' p99, ms", trains("run.hit")),
        less("...the baseline's", trains(f"{EARLIER}.hit")),
        less("...with the lane cleanly absent", trains("absent.hit")),
        less("...later than that by", trains("run.hit") - trains("absent.hit"), 10),
        less("Bystanders' p99, ms", trains("run.others")),
        less("...the baseline's", trains(f"{EARLIER}.others")),
        less("...over 1.2 × the p99 with no fault + 1 ms", bystanders_over_bound(trains), 1),
        less("Time in issuing calls, p99.9, µs", trains("run.call")),
        less("...over that with no fault", trains("run.call") / trains("control.call"), 2),
        less("CPU a handoff, filling and checking included, ms", trains("run.cpu")),
        less("...the baseline's", trains(f"{EARLIER}.cpu")),
        less("Failed handoffs", trains("run.failed"), 0),
        less("Reissued with no fault, CPUs saturated, %", results["saturated"]("reissued"), 1),
    )
    yield grid(
        "A quiet pair's train of 8 blocks, one lane out for 50 ms, p50 in ms",
        {
            name: [less(label, quiet(prefix + variant)) for variant, label in OUTAGES.items()]
            for name, prefix in (("Stile", ""), ("The baseline", f"{EARLIER}-"))
        },
    )


def panels(results):
    trains, quiet = results["trains"], results["quiet"]
    hit, absent = trains("run.hit"), trains("absent.hit")
    bars = {"Stile": hit, "its baseline": trains(f"{EARLIER}.hit"), "lane absent": absent}
    yield Panel("Trains that a fault hit", "p99, ms; a seed for each dot", bars)
    bars = {
        "Stile": trains("run.others"),
        "its baseline": trains(f"{EARLIER}.others"),
        "all, with no fault": trains("control.p99"),
    }
    yield Panel("Bystanders", "p99, ms; a seed for each dot", bars)
    for variant in ("stall", "drop"):
        bars = {
            "Stile": quiet(variant),
            "its baseline": quiet(f"{EARLIER}-{variant}"),
            "lane absent": quiet("kill"),
            "no fault": quiet("control"),
        }
        title = f"A quiet pair, a lane {OUTAGES[variant].lower()} for 50 ms"
        yield Panel(title, "a train of 8 blocks, p50, ms", bars)
