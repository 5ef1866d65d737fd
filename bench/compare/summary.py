"""From runs to ratios and tables.

`runs[case][entrant]` is a list with what `stile-bench pair --json` wrote in each round.
"""

from dataclasses import dataclass
from statistics import median

import plan

LABELS = {
    "per_s": "per s",
    "p50_us": "p50 µs",
    "p99_us": "p99 µs",
    "cpu_ms_per_op": "CPU ms/op",
    "us": "µs",
}


@dataclass
class Ratio:
    title: str
    rival: str
    ours: float
    theirs: float
    median: float
    worst: float
    at_least: bool
    bound: float | None
    met: bool | None


def column(rounds, figure):
    return [run[figure] for run in rounds]


def worst(values, higher_is_better):
    return min(values) if higher_is_better else max(values)


def ratio_of(title, rival, ours, theirs, at_least, bound):
    each = [a / b for a, b in zip(ours, theirs)]
    middle = median(each)
    met = None if bound is None else middle >= bound if at_least else middle <= bound
    return Ratio(
        title, rival, median(ours), median(theirs), middle, worst(each, at_least), at_least, bound, met
    )


def against_best_rival(runs, target):
    ours = runs.get(target.case, {}).get("stile")
    entrants = runs.get(target.rival_case or target.case, {})
    rivals = {r: column(entrants[r], target.figure) for r in target.rivals if r in entrants}
    if not ours or not rivals:
        return []
    higher = plan.higher_is_better(target.figure)
    best = (max if higher else min)(rivals, key=lambda rival: median(rivals[rival]))
    figures = column(ours, target.figure)
    return [ratio_of(target.title, best, figures, rivals[best], higher, target.bound)]


def against_warm(entrants):
    if "stile" not in entrants:
        return []
    rounds = entrants["stile"]
    warm = column(rounds, "p50_us")
    first = [
        run["first_us"] - plan.FIRST_ROUND_TRIPS * trip["p50_us"]
        for run, trip in zip(rounds, entrants["round trip"])
    ]
    idle = column(rounds, "after_idle_us")
    return [
        ratio_of("first after idling", "warm", idle, warm, False, plan.AFTER_IDLE_BOUND),
        ratio_of("first ever, less 3 trips", "warm", first, warm, False, plan.FIRST_BOUND),
    ]


def ratios(runs):
    found = [ratio for target in plan.TARGETS for ratio in against_best_rival(runs, target)]
    found += against_warm(runs.get("cold", {}))
    idling = plan.Target("first after idling", "cold", "after_idle_us", ("sockets",), None)
    found += against_best_rival(runs, idling)
    for title, case, figure in dict.fromkeys((t.title, t.case, t.figure) for t in plan.TARGETS):
        found += against_best_rival(runs, plan.Target(title, case, figure, (plan.EARLIER,), None))
    return found


def number(value):
    if abs(value) >= 1e6:
        return f"{value / 1e6:.3g} M"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def ratio_rows(found):
    yield "measure", "against", "stile", "theirs", "ratio", "worst", "target", ""
    for r in found:
        target = "" if r.bound is None else f"{'>=' if r.at_least else '<='} {r.bound:g}"
        verdict = {None: "", True: "met", False: "missed"}[r.met]
        yield r.title, r.rival, *map(number, (r.ours, r.theirs, r.median, r.worst)), target, verdict


def case_rows(entrants):
    figures = ("per_s", "p50_us", "p99_us", "cpu_ms_per_op")
    yield "via", "I/O threads", "waits by", *(LABELS[figure] for figure in figures), "wrong"
    for name, rounds in entrants.items():
        cells = []
        for figure in figures:
            values = column(rounds, figure)
            bad = worst(values, plan.higher_is_better(figure))
            cells.append(f"{number(median(values))} ({number(bad)})")
        waits = "spinning" if rounds[0]["busy_poll"] else "sleeping"
        yield name, str(rounds[0]["threads"]), waits, *cells, str(sum(column(rounds, "wrong")))


def plain_table(rows):
    rows = list(rows)
    widths = [max(map(len, cells)) for cells in zip(*rows)]
    return "\n".join(" ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def markdown_table(rows):
    header, *body = rows
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *body))


def markdown(conditions, cases, runs):
    parts = ["# Stile beside its peers", conditions]
    parts += ["Ratios are taken round by round.", markdown_table(ratio_rows(ratios(runs)))]
    parts += ["Below: the median, and the worst in brackets. Threads are a side; CPU is both ends."]
    for name, entrants in runs.items():
        parts += [f"## {cases[name].title}", markdown_table(case_rows(entrants))]
    return "\n\n".join(parts) + "\n"
