"""The words in which a suite says what to run.

A suite is a module with `TITLE`, `PLOT` (a file's name), `CASES` (by name, and no two suites
share one), `tables(results)` and `panels(results)`. With `ROUNDS`, it runs so many by default.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

EARLIER = "earlier"  # Runs whose names begin so use --earlier's program, or are left out.


@dataclass(frozen=True)
class Run:
    """One call of stile-bench."""

    arguments: str  # With {size}, {seed}, {scratch}, and whatever its case's `prepare` gave.
    figures: dict  # By name, a function of the call's JSON.
    program: str = "stile-bench"
    may_be_late: bool = False  # A rival's replay that is unfinished has lost, and is no error.


@dataclass(frozen=True)
class Case:
    """What makes one line of a record. A figure of a run is named `run.figure` there."""

    runs: dict
    size: str = ""  # With {seconds}.
    quick: str = ""  # The size under --quick.
    seconds: float = 0
    # Called before each round, with a way to call stile-bench and with the placeholders.
    prepare: Callable | None = None
    cores: int | None = None  # Its runs are kept to so many.


def at(path, scale=1):
    """A figure: the value at a dotted path of the JSON."""

    def read(result):
        *parents, last = path.split(".")
        for key in parents:
            result = result[key]
        if result.get("n") == 0:
            return None
        return math.inf if result[last] is None else result[last] * scale

    return read


def in_ms(path):
    return at(path, 1e-3)
