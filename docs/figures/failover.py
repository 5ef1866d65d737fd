"""Draws failover.svg from failover.csv: how many 2 MiB blocks arrived in each 10 ms."""

import csv
import math
from pathlib import Path
from statistics import fmean

BLOCK_BYTES = 2 << 20
ROW_S = 0.01
ROWS_A_STEP = 5
DEAD_S = 2  # The link dies at time 0.

# By the CSV's column: a note, and a colour. These colours read on light pages and on dark ones.
SYSTEMS = {
    "Stile": ("default settings", "#1f9e6e"),
    "NIXL": ("12 agents, failover on", "#4688d8"),
    "Mooncake": ("no failover over TCP", "#cc7722"),
}
GREY = "#768089"
RED = "#dd5555"

WIDTH, LEFT, RIGHT, TOP, PANEL, GAP = 720, 150, 655, 28, 56, 16
BOTTOM = TOP + len(SYSTEMS) * (PANEL + GAP) - GAP


def text(x: float, y: float, words: str, colour: str = GREY, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" fill="{colour}"{style}>{words}</text>'


def centred(x: float, y: float, words: str, colour: str = GREY) -> str:
    return text(x, y, words, colour, ' text-anchor="middle"')


def gb_per_s(blocks: list[int]) -> list[float]:
    """The rate in each step."""
    steps = zip(*[iter(blocks)] * ROWS_A_STEP)
    return [fmean(step) * BLOCK_BYTES / ROW_S / 1e9 for step in steps]


class Picture:
    def __init__(self, rows: list[dict[str, str]]) -> None:
        self.start_s = int(rows[0]["ms"]) / 1000
        self.end_s = self.start_s + len(rows) * ROW_S
        self.rates = {name: gb_per_s([int(row[name]) for row in rows]) for name in SYSTEMS}
        self.highest = max(max(rates) for rates in self.rates.values())

    def x(self, seconds: float) -> float:
        return LEFT + (RIGHT - LEFT) * (seconds - self.start_s) / (self.end_s - self.start_s)

    def time_axis(self) -> list[str]:
        died, back = self.x(0), self.x(DEAD_S)
        return [
            f'<path d="M{died:.1f} 0H{back:.1f}V{BOTTOM}H{died:.1f}Z" fill="{RED}" opacity=".1"/>',
            centred((died + back) / 2, 17, "one of three links is dead", RED),
            *(centred(self.x(s), BOTTOM + 18, f"{s} s") for s in range(math.ceil(self.end_s))),
        ]

    def panel(self, name: str, floor: int) -> list[str]:
        def y(rate: float) -> float:
            return floor - PANEL * rate / self.highest

        note, colour = SYSTEMS[name]
        rates = self.rates[name]
        line = f"M{LEFT} {y(rates[0]):.1f}" + "".join(
            f"V{y(rate):.1f}H{self.x(self.start_s + step * ROWS_A_STEP * ROW_S):.1f}"
            for step, rate in enumerate(rates, 1)
        )
        mark = int(self.highest) // 10 * 10
        rules = f"M{LEFT} {floor}H{RIGHT}M{LEFT} {y(mark):.1f}H{RIGHT}"
        return [
            text(2, floor - 28, name, colour, ' font-size="16" font-weight="bold"'),
            text(2, floor - 10, note),
            text(RIGHT + 6, y(mark) + 4, f"{mark} GB/s"),
            text(RIGHT + 6, floor + 4, "0"),
            f'<path d="{rules}" stroke="{GREY}" opacity=".35"/>',
            f'<path d="{line}V{floor}H{LEFT}Z" fill="{colour}" opacity=".25"/>',
            f'<path d="{line}" fill="none" stroke="{colour}" stroke-width="1.5"/>',
        ]

    def svg(self) -> str:
        height = BOTTOM + 26
        lines = [
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}"'
            f' viewBox="0 0 {WIDTH} {height}" font-family="Helvetica, Arial, sans-serif"'
            ' font-size="13">',
            "<title>Throughput while one of three links is dead</title>",
            *self.time_axis(),
        ]
        for index, name in enumerate(SYSTEMS):
            lines += self.panel(name, TOP + PANEL + index * (PANEL + GAP))
        return "\n".join([*lines, "</svg>", ""])


if __name__ == "__main__":
    script = Path(__file__)
    with script.with_suffix(".csv").open() as data:
        script.with_suffix(".svg").write_text(Picture(list(csv.DictReader(data))).svg())
