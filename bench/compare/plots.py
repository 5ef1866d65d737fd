"""One picture: a bar for each entrant's median, and a dot for each round."""

from statistics import median

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

import plan
import summary

COLUMNS = 2


def draw_panel(axes, title, figure, entrants):
    for row, (name, rounds) in enumerate(entrants.items()):
        values = summary.column(rounds, figure)
        axes.barh(row, median(values), color="#2b7bba" if name == "stile" else "#b5bcc2")
        axes.plot(values, [row] * len(values), ".", color="#30363b", markersize=4)
        label = summary.number(median(values))
        axes.annotate(label, (max(values), row), (5, 0), textcoords="offset points", va="center")
    axes.set_yticks(range(len(entrants)), list(entrants))
    axes.invert_yaxis()
    axes.margins(x=0.2)
    axes.xaxis.set_major_formatter(EngFormatter() if figure == "per_s" else "{x:g}")
    axes.spines[["top", "right"]].set_visible(False)
    axes.set_title(title, loc="left", fontweight="bold", fontsize=11)
    better = "more" if plan.higher_is_better(figure) else "less"
    axes.set_xlabel(f"{summary.LABELS[figure]} ({better} is better)")


def draw(file, conditions, cases, runs):
    panels = [(cases[name].title, cases[name].figure, runs[name]) for name in runs if name != "cold"]
    if "rate" in runs:
        panels.insert(1, ("CPU at both ends, depth 8", "cpu_ms_per_op", runs["rate"]))
    if "stile" in runs.get("cold", {}):
        kinds = {"warm": "p50_us", "after idling": "after_idle_us", "first ever": "first_us"}
        rounds = runs["cold"]["stile"]
        times = {kind: [{"us": run[key]} for run in rounds] for kind, key in kinds.items()}
        panels.append((cases["cold"].title, "us", times))

    rows = -(-len(panels) // COLUMNS)
    picture = Figure(figsize=(11, 2.5 * rows + 0.6), layout="constrained")
    for index, panel in enumerate(panels):
        draw_panel(picture.add_subplot(rows, COLUMNS, index + 1), *panel)
    picture.supxlabel(conditions.replace(". ", ".\n", 1), fontsize=8)
    picture.savefig(file, dpi=110)
