"""A network that pushes back: shaped links, beside plain sockets. It needs root."""

import math

from plan import Case, Run, at, in_ms
from plots import Panel
from series import divide
from suites.replays import TRAIN_P50, TRAIN_P99, cpu_ms, on_links, reissued_percent
from tables import against_targets, less, more

TITLE = "On shaped links, beside plain sockets"
PLOT = "congested.png"

SETTINGS = [(load, queue_ms) for load in (0.6, 0.85, 1.05) for queue_ms in (5, 50)]
# The share of plain sockets' p99 that each kind of train may take, and its flag.
LENGTHS = {"even": (0.85, ""), "long-tailed": (1, "--long-tailed")}
SLOW = [f"{mbit}_mbit" for mbit in (1, 10, 100, 1000, 2500)]
LOSSY = ["1_percent_loss", "10_percent_loss"]
IMPAIRED = [*SLOW, *LOSSY, "20_ms_longer"]
MENDED = ["dead", *SLOW, *LOSSY]


def replaced_in_1000(result):
    return divide(1000 * result["lanes_replaced"], result["handoffs"]["done"])


COSTS = {"p50": TRAIN_P50, "p99": TRAIN_P99, "cpu": cpu_ms}
WASTE = {
    "reissued": reissued_percent,
    "replaced": replaced_in_1000,
    "failures": at("peer_failures"),
}
AFFECTED = {"hit": in_ms("train_us.affected.p99")}


def fleet(flag, load, queue_ms):
    runs = {"stile": ("control", COSTS | WASTE), "sockets": ("control", COSTS, "--plain-sockets")}
    return on_links(f"fleet --load {load} {flag}", f"--link-mbit 300 --queue-ms {queue_ms}", runs)


def surge_of(timeline):
    """The numbers of the seconds in which nearly as much fell due as in the busiest."""
    most = max(second["due_bytes"] for second in timeline)
    return [n for n, second in enumerate(timeline) if second["due_bytes"] > 0.6 * most]


def overloaded(result):
    """The surge's seconds, but for the first, in which queues are still filling."""
    surge = surge_of(result["timeline"])
    return result["timeline"][min(surge[0] + 1, surge[-1]) : surge[-1] + 1]


def least_to_peak(result):
    peak = max(second["delivered_bytes"] for second in result["timeline"])
    return divide(min(second["delivered_bytes"] for second in overloaded(result)), peak)


def least_served_mib(result):
    served = [second["least_served_bytes"] for second in overloaded(result)]
    return min((count / 2**20 for count in served if count is not None), default=None)


def p50_afterwards(result):
    """Of the second that begins two after the backlog is down to the most that it was before."""
    timeline = result["timeline"]
    surge = surge_of(timeline)
    usual = max((second["backlog_bytes"] for second in timeline[: surge[0]]), default=0)
    for n in range(surge[-1], len(timeline) - 3):
        if timeline[n]["backlog_bytes"] <= usual:
            return in_ms("train_us.p50")(timeline[n + 3])
    return math.inf


SURGE = {"steady": least_to_peak, "least": least_served_mib, "after": p50_afterwards}
LANES = [f"{name}_to_dead" for name in IMPAIRED] + [f"{name}_recovery_us" for name in MENDED]

CASES = {
    **{
        f"{lengths}-{load}-{queue_ms}ms": fleet(flag, load, queue_ms)
        for lengths, (_, flag) in LENGTHS.items()
        for load, queue_ms in SETTINGS
    },
    "ports": on_links(
        "fleet --load 0.6",
        "--link-mbit 100 --link-per lane --queue-ms 5",
        {
            "stile": ("control", COSTS | WASTE),
            "sockets": ("control", COSTS, "--plain-sockets"),
            "run": ("run", AFFECTED),
            "absent": ("absent", AFFECTED),
        },
    ),
    "surge": on_links(
        "surge --load 0.5",
        "--link-mbit 300",
        {
            "run": ("run", SURGE | WASTE),
            "sockets": ("run", SURGE, "--plain-sockets"),
            "control": ("control", {"p50": TRAIN_P50}),
        },
        seconds=48,
        toy_seconds=8,
    ),
    "lanes": Case(
        {
            "": Run(
                "scenario lanes {size}",
                {name: at(f"targets.{name}.value") for name in [*LANES, "unequal_to_sum"]},
            )
        },
        "--seconds {seconds}",
        "--seconds 0.2 --block-bytes 262144",
        seconds=4,
    ),
}


def beside_sockets(case, p99_share):
    def to_sockets(figure):
        return case(f"stile.{figure}") / case(f"sockets.{figure}")

    return (
        less("Train p99, ms", case("stile.p99")),
        less("...over plain sockets'", to_sockets("p99"), p99_share),
        less("Train p50, over plain sockets'", to_sockets("p50"), 1),
        less("CPU a handoff, over plain sockets'", to_sockets("cpu"), 2),
        less("Reissued, %", case("stile.reissued"), 1),
        less("Lanes replaced in 1,000 handoffs", case("stile.replaced"), 1),
        less("Peer failures", case("stile.failures"), 0),
    )


def tables(results):
    for lengths, (p99_share, _) in LENGTHS.items():
        for load, queue_ms in SETTINGS:
            yield against_targets(
                f"24 nodes on 300 Mbit/s, {lengths} trains, load {load}, buffers of {queue_ms} ms",
                *beside_sockets(results[f"{lengths}-{load}-{queue_ms}ms"], p99_share),
            )
    ports, surge, lanes = results["ports"], results["surge"], results["lanes"]
    yield against_targets(
        "A link of 100 Mbit/s for each lane, load 0.6",
        *beside_sockets(ports, 0.85),
        less("With port faults, affected trains' p99, ms", ports("run.hit")),
        less("...over that with the lane absent", ports("run.hit") / ports("absent.hit"), 1.1),
    )
    yield against_targets(
        "Half the capacity, and for an eighth of the run twice it",
        more("Delivered in the overload's worst second, over the peak", surge("run.steady"), 0.95),
        more("...by plain sockets", surge("sockets.steady")),
        more("The least that a waiting sender delivered in a second, MiB", surge("run.least"), 2),
        more("...by plain sockets", surge("sockets.least")),
        less("Train p50 two seconds after the backlog, ms", surge("run.after")),
        less("...by plain sockets", surge("sockets.after")),
        less("...with no overload", surge("control.p50")),
        less("Peer failures", surge("run.failures"), 0),
    )
    yield against_targets(
        "One pair, with one lane impaired",
        *(
            more(f"{name.replace('_', ' ')}: over the rate with it dead", lanes(key), 0.9)
            for name, key in zip(IMPAIRED, LANES)
        ),
        more("Lanes of 1, 2.5 and 5 Gbit/s: over their sum", lanes("unequal_to_sum"), 0.85),
        *(
            less(f"{name.replace('_', ' ')}, mended: in full use, ms", lanes(key) / 1000, 1000)
            for name, key in zip(MENDED, LANES[len(IMPAIRED) :])
        ),
    )


def panels(results):
    for load, queue_ms in SETTINGS:
        case = results[f"even-{load}-{queue_ms}ms"]
        bars = {"Stile": case("stile.p99"), "plain sockets": case("sockets.p99")}
        yield Panel(f"Load {load}, buffers of {queue_ms} ms", "train p99, ms", bars)
