"""How a thread waits, and how a task does."""

from __future__ import annotations

import asyncio
import bisect
import contextlib
import itertools
import math
import os
import time
from collections.abc import Callable, Hashable
from typing import NamedTuple

from . import _core
from ._errors import InvalidArgument

# Python runs signal handlers between calls, so this is how late Ctrl-C can be.
_LONGEST_SLEEP_S = 0.05
# How often a task looks, if there is no descriptor to wake it by.
POLL_S = 0.001


def block(wait: Callable[[float], bool], timeout: float | None) -> bool:
    """Calls `wait(seconds)` until it says True. False if `timeout` ran out first."""
    if timeout is not None and math.isnan(timeout):
        raise InvalidArgument("a timeout must be a number of seconds, or None")
    left = math.inf if timeout is None else max(timeout, 0)
    deadline = time.monotonic() + left
    while not wait(min(left, _LONGEST_SLEEP_S)):
        left = deadline - time.monotonic()
        if left <= 0:
            return False
    return True


class Deadline:
    """One timeout for several waits, as when other threads take what this one was woken for."""

    __slots__ = ("_deadline",)

    def __init__(self, timeout: float | None):
        self._deadline = None if timeout is None else time.monotonic() + timeout

    def block(self, wait: Callable[[float], bool]) -> bool:
        """As `block()`, for the time that is left."""
        return block(wait, None if self._deadline is None else self._deadline - time.monotonic())


async def suspend(
    bell: _core.Bell, ready: Callable[[], bool], line: Hashable, rank: int, *, polls: bool = False
) -> None:
    """Returns once `ready()`, which is asked when `bell` rings. It may raise.

    With `polls` it is also asked as often as `block()` would, for news that rings another bell.

    Of the tasks in one `line`, none may become ready before one of a lower `rank`. So only the
    first of each line is asked, and those behind it cost nothing.
    """
    if ready():
        return
    loop = asyncio.get_running_loop()
    while (watch := _watches.get((loop, bell))) is None:
        try:
            _watches[loop, bell] = _Watch(loop, bell)
        except OSError:  # Raising that would say that the operation has failed.
            await asyncio.sleep(POLL_S)
            if ready():
                return
    waiter = _Waiter(rank, next(_arrivals), loop.create_future(), ready)
    waiters = watch.lines.setdefault(line, [])
    bisect.insort(waiters, waiter)
    try:
        if polls:
            watch.start_polling()
        if not ready():  # The news may have come before the watch began.
            await waiter.woken
    finally:
        del waiters[bisect.bisect_left(waiters, waiter)]
        if not waiters:
            del watch.lines[line]
        if not watch.lines:
            _watches.pop((loop, bell)).close()


class _Waiter(NamedTuple):
    rank: int
    arrival: int  # Unique, so a comparison goes no further.
    woken: asyncio.Future[None]
    ready: Callable[[], bool]


class _Watch:
    """The tasks of one event loop that wait on one bell. They share one descriptor."""

    def __init__(self, loop: asyncio.AbstractEventLoop, bell: _core.Bell):
        self.lines: dict[Hashable, list[_Waiter]] = {}
        self._loop = loop
        self._timer: asyncio.TimerHandle | None = None
        with contextlib.ExitStack() as undo:
            self._alarm = _core.new_alarm()
            undo.callback(os.close, self._alarm)
            bell.add_alarm(self._alarm)
            undo.callback(bell.remove_alarm, self._alarm)
            loop.add_reader(self._alarm, self._look)
            undo.callback(loop.remove_reader, self._alarm)
            self._undo = undo.pop_all()

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._undo.close()

    def start_polling(self) -> None:
        if self._timer is None:
            self._timer = self._loop.call_later(_LONGEST_SLEEP_S, self._poll)

    def _poll(self) -> None:
        self._timer = self._loop.call_later(_LONGEST_SLEEP_S, self._poll)
        self._look()

    def _look(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.read(self._alarm, 8)
        for waiters in list(self.lines.values()):
            for _, _, woken, ready in waiters:
                if woken.done():
                    continue
                try:
                    if not ready():
                        break
                    woken.set_result(None)
                except Exception as error:
                    woken.set_exception(error)


_arrivals = itertools.count()
_watches: dict[tuple[asyncio.AbstractEventLoop, _core.Bell], _Watch] = {}
