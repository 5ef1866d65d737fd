"""One figure over the rounds. Arithmetic goes round by round, so a ratio never spans two."""

import itertools
import math
import operator
import statistics


def divide(a, b):
    return a / b if b else math.inf


def by_round(operation):
    def apply(self, other):
        others = other.rounds if isinstance(other, Series) else itertools.repeat(other)
        return Series(
            None if a is None or b is None else operation(a, b) for a, b in zip(self.rounds, others)
        )

    return apply


class Series:
    def __init__(self, rounds=()):
        """None stands for a round without the figure."""
        self.rounds = list(rounds)
        # What is infinitely late stays so beside a rival that is too.
        self.values = [math.inf if math.isnan(v) else v for v in self.rounds if v is not None]

    def __bool__(self):
        return bool(self.values)

    __add__ = by_round(operator.add)
    __sub__ = by_round(operator.sub)
    __mul__ = by_round(operator.mul)
    __truediv__ = by_round(divide)

    def median(self):
        return statistics.median(self.values)

    def worst(self, more_is_better):
        return min(self.values) if more_is_better else max(self.values)


def best(candidates, more_is_better):
    """The one with the best median."""
    choose = max if more_is_better else min
    return choose(filter(None, candidates), key=Series.median, default=Series())


def number(value):
    if math.isinf(value):
        return "∞"
    if abs(value) >= 1e6:
        return f"{value / 1e6:.3g} M"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 4):.3g}"
