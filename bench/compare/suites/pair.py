"""`stile-bench pair` over Stile and its peers."""

import os

from plan import EARLIER, Case, Run, at
from plots import Panel
from series import best
from tables import against_targets, grid, less, more

TITLE = "One pair, beside plain sockets, UCX and libfabric"
PLOT = "comparison.png"

RATE = {"": at("per_s")}
COST = {**RATE, "cpu": at("cpu_ms_per_op")}
P50 = {"": at("p50_us")}
COLD = {**P50, "idle": at("after_idle_us"), "first": at("first_us")}

STILE = {"stile": "", EARLIER: ""}
SOCKETS = {"sockets": "--via sockets"}
# Spinning and many threads may be faster, but sleeping and one may cost less. The peers get all four.
TUNINGS = {
    "": "",
    "-spin": "--busy-poll",
    "-wide": "--threads {threads}",
    "-wide-spin": "--threads {spinning} --busy-poll",
}
MOST_THREADS = 16  # That the rivals' drivers take.
PEERS = {"ucx": "--via ucx", "fabric": "--via libfabric"}
HANDOFFS = {
    **STILE,
    **SOCKETS,
    "sockets-wide": "--via sockets --threads {threads}",
    **{
        peer + tuning: f"{via} {options}"
        for peer, via in PEERS.items()
        for tuning, options in TUNINGS.items()
    },
}
WORDS = STILE | SOCKETS | PEERS
ONE_THREAD = {"stile-1": "--threads 1", f"{EARLIER}-1": "--threads 1"}


def count_threads(bench, size, **_):
    """As many as Stile starts for a train. Those that spin need a core each, as do both callers."""
    threads = min(MOST_THREADS, bench(f"pair --depth 32 {size}")["threads"])
    spare_cores = len(os.sched_getaffinity(0)) // 2 - 1
    return {"threads": threads, "spinning": max(1, min(threads, spare_cores))}


def runs(options, entrants, figures):
    return {name: Run(f"pair {options} {own} {{size}}", figures) for name, own in entrants.items()}


def case(case_runs):
    quick = "--seconds 0.1 --warm-up-seconds 0.05 --idle-seconds 0.1 --ring-mib 16"
    return Case(case_runs, "--seconds {seconds}", quick, seconds=1, prepare=count_threads)


CASES = {
    "rate": case(runs("--depth 32", HANDOFFS | ONE_THREAD, COST)),
    "latency": case(runs("--depth 1", HANDOFFS, P50)),
    "small": case(runs("--op small --depth 256", WORDS, RATE)),
    "fetch-add": case(runs("--op fetch-add", WORDS, P50)),
    "train": case(
        runs("--depth 64 --rtt-us 2000", STILE | SOCKETS | {"unfenced": "--no-fence"}, RATE)
    ),
    "cold": case(
        runs("--cold", {"stile": ""} | SOCKETS, COLD)
        | runs("--op fetch-add --no-busy-poll", {"trip": ""}, P50)
    ),
}

# The heading, the case, the figure, and whether more is better.
HEADLINES = (
    ("2 MiB handoffs a second, depth 32", "rate", "", True),
    ("One handoff, p50, µs", "latency", "", False),
    ("CPU a handoff, both ends, ms", "rate", ".cpu", False),
    ("Small fenced handoffs a second", "small", "", True),
    ("Fetch-add round trip, p50, µs", "fetch-add", "", False),
)


def entrants(rounds, figure, more_is_better):
    def tuned(peer):
        return best([rounds(peer + tuning + figure) for tuning in TUNINGS], more_is_better)

    return {
        "Stile": rounds(f"stile{figure}"),
        "its baseline": rounds(EARLIER + figure),
        "plain sockets": tuned("sockets"),
        "UCX": tuned("ucx"),
        "libfabric": tuned("fabric"),
    }


def over_peer(rounds, more_is_better, figure="", ours="stile"):
    rivals = entrants(rounds, figure, more_is_better)
    return rounds(ours + figure) / best((rivals["UCX"], rivals["libfabric"]), more_is_better)


def tables(results):
    figures = {}
    for heading, name, figure, more_is_better in HEADLINES:
        found = entrants(results[name], figure, more_is_better).items()
        figures[heading] = [(more if more_is_better else less)(*entrant) for entrant in found]
    yield grid("Figures", figures)

    rate, train, cold = results["rate"], results["train"], results["cold"]
    warm = cold("stile")
    sockets = entrants(rate, "", True)["plain sockets"]
    yield against_targets(
        "Targets; the peer is the better of UCX and libfabric",
        more("Handoffs/s, over the peer's", over_peer(rate, True), 3),
        more("...over plain sockets'", rate("stile") / sockets, 0.9),
        more("Handoffs/s with one I/O thread", rate("stile-1")),
        more("...the baseline's", rate(f"{EARLIER}-1")),
        more("...over the peer's", over_peer(rate, True, ours="stile-1"), 1.1),
        less("Handoff p50, over the peer's", over_peer(results["latency"], False), 0.45),
        less("CPU a handoff, over the peer's", over_peer(rate, False, ".cpu"), 0.75),
        less("...with one I/O thread", over_peer(rate, False, ".cpu", ours="stile-1")),
        more("Small handoffs/s, over the peer's", over_peer(results["small"], True), 30),
        less("Fetch-add p50, over the peer's", over_peer(results["fetch-add"], False), 1.25),
        more("Handoffs/s at a 2 ms round trip", train("stile")),
        more("...the baseline's", train(EARLIER)),
        more("...over the same without fences", train("stile") / train("unfenced"), 0.9),
        less("The first handoff after 10 s idle, µs", cold("stile.idle")),
        less("...over a warm one", cold("stile.idle") / warm, 1.5),
        less("...the same for plain sockets", cold("sockets.idle") / cold("sockets")),
        less("The first handoff ever, µs", cold("stile.first")),
        less(
            "...less three round trips, over a warm one",
            (cold("stile.first") - cold("trip") * 3) / warm,
            2,
        ),
    )


def panels(results):
    for heading, name, figure, more_is_better in HEADLINES:
        unit = f"{'more' if more_is_better else 'less'} is better"
        yield Panel(heading, unit, entrants(results[name], figure, more_is_better))
    train = results["train"]
    bars = entrants(train, "", True) | {"Stile, no fences": train("unfenced")}
    yield Panel("Handoffs a second at a 2 ms round trip", "more is better", bars)
