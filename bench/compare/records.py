"""Results as text: short enough to copy from a terminal, and merged by concatenation.

    # AMD EPYC, 32 cores, ...     the conditions of the lines below
    stall others control          a case, and the names of its figures
    stall 2.1 1.8                 one round of it; "-" is no figure, and "inf" infinitely late
"""

import re
from collections import defaultdict
from dataclasses import dataclass

from series import Series

FIGURE = re.compile(r"-|inf|-?[\d.]+(e[-+]?\d+)?")


@dataclass(frozen=True)
class Record:
    """One round of one case."""

    case: str
    conditions: str
    figures: dict


def as_word(value):
    if value is None:
        return "-"
    return f"{value:.0f}" if abs(value) >= 1000 else f"{value:.4g}"


def as_text(records):
    cases = list(dict.fromkeys(record.case for record in records))
    lines = []
    conditions = names = None
    for record in sorted(records, key=lambda record: cases.index(record.case)):
        if record.conditions != conditions:
            conditions = record.conditions
            lines.append(f"# {conditions}")
        if [record.case, *record.figures] != names:
            names = [record.case, *record.figures]
            lines.append(" ".join(names))
        lines.append(" ".join([record.case, *map(as_word, record.figures.values())]))
    return "".join(f"{line}\n" for line in lines)


def parse(text, source, known_cases):
    """Raises ValueError at a line that it does not understand, lest a round be lost unnoticed."""
    records = []
    conditions = ""
    names = {}
    for line_number, line in enumerate(text.splitlines(), start=1):
        if not line.strip():
            continue
        case, *words = line.split()
        if case == "#":
            conditions = " ".join(words)
        elif case not in known_cases:
            raise ValueError(f"{source}:{line_number}: there is no case {case}")
        elif not any(map(FIGURE.fullmatch, words)):
            names[case] = words
        elif len(words) == len(names.get(case, ())) and all(map(FIGURE.fullmatch, words)):
            values = (None if word == "-" else float(word) for word in words)
            records.append(Record(case, conditions, dict(zip(names[case], values))))
        else:
            raise ValueError(f"{source}:{line_number}: these figures do not match {case}'s names")
    return records


class Rounds(list):
    """The figures of a case's rounds. Called with a figure's name, it gives the Series."""

    def __call__(self, name):
        return Series(figures.get(name) for figures in self)


def by_case(records):
    results = defaultdict(Rounds)
    for record in records:
        results[record.case].append(record.figures)
    return results
