"""A suite's picture: in each panel, a bar for each median and a dot for each round."""

import math
import textwrap
from dataclasses import dataclass

from series import number

COLUMNS = 2
OURS, BASELINE, OTHERS, INK, TARGET = "#2b6cb0", "#a3c1e3", "#c3c8cd", "#30363b", "#c0392b"


@dataclass(frozen=True)
class Panel:
    title: str
    unit: str
    bars: dict  # A Series for each name.
    target: float | None = None
    ours: int = 1  # So many bars, from the first, are what is on trial.


def draw_panel(axes, panel, room_bars):
    bars = [(at, *bar) for at, bar in enumerate(panel.bars.items()) if bar[1]]
    for row, (at, name, series) in enumerate(bars):
        finite = list(filter(math.isfinite, series.values))
        colour = OURS if at < panel.ours else BASELINE if "baseline" in name else OTHERS
        median = series.median()
        length = median if math.isfinite(median) else 0
        axes.barh(row, length, height=0.6, color=colour)
        # Under the bar, where they leave room for its figure.
        axes.plot(finite, [row + 0.38] * len(finite), "o", color=INK, markersize=2)
        lost = len(series.values) - len(finite)
        label = number(median) + (f" ({lost} never ended)" if lost else "")
        place = {"xytext": (6, 0), "textcoords": "offset points", "va": "center"}
        backing = {"facecolor": "white", "edgecolor": "none", "pad": 0}
        axes.annotate(label, (length, row), bbox=backing, **place)
    if panel.target is not None:
        axes.axvline(panel.target, color=TARGET, linestyle="--", linewidth=1)
    axes.set_yticks(range(len(bars)), [name for _, name, _ in bars])
    axes.set_ylim(room_bars - 0.4, -0.6)
    axes.margins(x=0.2)
    axes.locator_params(axis="x", nbins=5)
    axes.xaxis.set_major_formatter(lambda value, _: number(value))
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.set_title(panel.title, loc="left", fontweight="bold", fontsize=10.5)
    axes.set_xlabel(panel.unit, color=INK)


def draw(file, panels, conditions):
    """Returns whether there was anything to draw."""
    from matplotlib.figure import Figure  # Measuring does without it.

    panels = [panel for panel in panels if any(panel.bars.values())]
    if not panels:
        return False
    caption = "Bars are medians, and dots are rounds."
    if any(panel.target is not None for panel in panels):
        caption += " Dashed lines are targets."
    caption = "\n".join([caption, *(textwrap.fill(line, 150) for line in conditions)])

    rows = [panels[at : at + COLUMNS] for at in range(0, len(panels), COLUMNS)]
    bars = [max(sum(map(bool, panel.bars.values())) for panel in row) for row in rows]
    height_inches = 0.3 * sum(bars) + 1.05 * len(rows) + 0.5
    picture = Figure(figsize=(10.5, height_inches), layout="constrained")
    picture.get_layout_engine().set(h_pad=0.1, w_pad=0.1)
    places = picture.add_gridspec(len(rows), COLUMNS, height_ratios=bars)
    for at, panel in enumerate(panels):
        draw_panel(picture.add_subplot(places[at]), panel, bars[at // COLUMNS])
    picture.supxlabel(caption, fontsize=8, color=INK)
    picture.savefig(file, dpi=100)
    return True
