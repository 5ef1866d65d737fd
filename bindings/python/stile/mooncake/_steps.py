"""Procedures that wait, as generators. A caller can run one to its end, or leave it for later."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Generator
from typing import TypeVar, cast

from .. import _core

# How late Ctrl-C can be.
_LONGEST_SLEEP_S = 0.05

_Result = TypeVar("_Result")
# Each step gives a call that sleeps until the next is worth taking, or for so many seconds.
Steps = Generator[Callable[[float], object], None, _Result]


def until_done(transfer: _core.Transfer, timeout_s: float = math.inf) -> Steps[bool]:
    """False if the time ran out first."""
    give_up_at = time.monotonic() + timeout_s
    while not transfer.wait(0):
        if time.monotonic() >= give_up_at:
            return False
        yield transfer.wait
    return True


def pause(seconds: float) -> Steps[None]:
    yield lambda most_s: time.sleep(min(seconds, most_s))


def run_for(steps: Steps[_Result], seconds: float) -> _Result | None:
    """None if there are steps left. It takes at least one."""
    stop_at = time.monotonic() + seconds
    try:
        while True:
            sleep = next(steps)
            if (left_s := stop_at - time.monotonic()) <= 0:
                return None
            sleep(min(left_s, _LONGEST_SLEEP_S))
    except StopIteration as end:
        return cast(_Result, end.value)


def run(steps: Steps[_Result]) -> _Result:
    return cast(_Result, run_for(steps, math.inf))
