"""Holds each variant against another, round by round, and says how sure the ratio is."""

import math
import statistics
from collections.abc import Callable

from turns import Outcome

# Student's t at 95%, both sides, by degrees of freedom from 1. Beyond the table its last will do.
STUDENT = (12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26, 2.23, 2.20, 2.18, 2.16, 2.14)


def percentile(values: list[int], share: float) -> int:
    return sorted(values)[math.ceil(share * len(values)) - 1]


FIGURES: dict[str, Callable[[Outcome], float]] = {
    "CPU ms/block": lambda o: 1e3 * o.report["cpu_s"] / o.report["handoffs"]["done"],
    # A geometric mean, so that one stall of the host does not outweigh a round's other trains.
    "train ms": lambda o: statistics.geometric_mean(o.train_us) / 1e3,
    "p99 ms": lambda o: percentile(o.train_us, 0.99) / 1e3,
}


def ratio(ours: list[float], theirs: list[float]) -> tuple[float, float]:
    """The geometric mean of the rounds' ratios, and the half-width of its 95% interval."""
    logs = [math.log(a / b) for a, b in zip(ours, theirs, strict=True)]
    mean = math.exp(statistics.fmean(logs))
    if len(logs) < 2:
        return mean, math.nan
    t = STUDENT[min(len(logs) - 1, len(STUDENT)) - 1]
    return mean, mean * t * statistics.stdev(logs) / math.sqrt(len(logs))


def table(outcomes: dict[str, list[Outcome]], control: str) -> str:
    width = max(map(len, [*outcomes, f"over {control}"])) + 1
    lines = [f"{'over ' + control:{width}}" + "".join(f"{f:>28}" for f in FIGURES) + "  overran"]
    for name, rounds in outcomes.items():
        line = f"{name:{width}}"
        for figure in FIGURES.values():
            ours = [figure(outcome) for outcome in rounds]
            mean, error = ratio(ours, [figure(outcome) for outcome in outcomes[control]])
            over = "" if name == control else f"{mean:.3f} +-{error:.3f}"
            line += f"{statistics.geometric_mean(ours):13.3f} {over:14}"
        overran = sum(o.overruns for o in rounds) / sum(len(o.train_us) for o in rounds)
        lines.append(f"{line}{overran:9.0%}")
    return "\n".join(lines)
