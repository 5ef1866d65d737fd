"""From Series to tables. A table is a title and rows of text; what was not measured is left out."""

from dataclasses import dataclass

from series import Series, number


@dataclass(frozen=True)
class Measure:
    label: str
    series: Series
    more_is_better: bool = False
    bound: float | None = None  # For the median.

    def meets(self, value):
        return value >= self.bound if self.more_is_better else value <= self.bound

    def target(self):
        if self.bound is None:
            return ""
        return f"{'≥' if self.more_is_better else '≤'} {number(self.bound)}"

    def verdict(self):
        if self.bound is None:
            return ""
        values = self.series.values
        met = sum(map(self.meets, values))
        word = "met" if self.meets(self.series.median()) else "**missed**"
        if met in (0, len(values)):
            return word
        return f"{word} ({met} of {len(values)} rounds meet it)"


def less(label, series, at_most=None):
    return Measure(label, series, more_is_better=False, bound=at_most)


def more(label, series, at_least=None):
    return Measure(label, series, more_is_better=True, bound=at_least)


def against_targets(title, *measures):
    rows = [("", "Median", "Worst", "Target", "")]
    for measure in measures:
        if series := measure.series:
            figures = number(series.median()), number(series.worst(measure.more_is_better))
            rows.append((measure.label, *figures, measure.target(), measure.verdict()))
    return title, rows


def grid(title, entries):
    """`entries` has, for each row's name, a Measure for each column."""

    def cell(measure):
        if not (series := measure.series):
            return ""
        return f"{number(series.median())} ({number(series.worst(measure.more_is_better))})"

    header = ("", *(measure.label for measure in next(iter(entries.values()))))
    rows = [(name, *map(cell, measures)) for name, measures in entries.items()]
    rows = [row for row in rows if any(row[1:])]
    columns = [column for column in zip(header, *rows) if any(column[1:])]
    return f"{title}: the median, and the worst in brackets", list(zip(*columns))


def as_plain(rows):
    rows = [[cell.replace("**", "") for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def as_markdown(rows):
    header, *body = (f"| {' | '.join(row)} |" for row in rows)
    return "\n".join([header, "|" + "---|" * len(rows[0]), *body])
