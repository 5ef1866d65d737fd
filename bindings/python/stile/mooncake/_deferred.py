"""Transfers whose callers have their ids, though the peer has yet to tell its keys.

One thread, which exists only while there are any, takes their steps side by side.
"""

from __future__ import annotations

import _thread
import contextlib
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

from .. import _core, _work
from ._steps import Steps, run_for

_SHORTEST_PAUSE_S = 0.002
# However many there are, other threads have the interpreter for this much longer than that one.
_PAUSE_FOR_WORK = 4


@dataclass
class _Entry:
    steps: Steps[_core.Transfer]
    begin_again: Callable[[], Steps[_core.Transfer]]


class Deferred:
    def __init__(self, engine: _core.Engine):
        self._engine = engine
        self._entries: dict[_core.Transfer, _Entry] = {}
        self._tending = _thread.allocate_lock()
        self._thread: int | None = None

    def add(
        self,
        transfer: _core.Transfer,
        steps: Steps[_core.Transfer],
        begin_again: Callable[[], Steps[_core.Transfer]],
    ) -> None:
        """`transfer` was submitted unbound. With no thread to be had, this waits instead."""
        self._entries[transfer] = _Entry(steps, begin_again)
        if not self._tending.locked() and _work.start_thread(self._tend) is None:
            self._see_out()

    def keep_going(self) -> None:
        """For a caller that may wait for one: it may be a finalizer, on their own thread."""
        if self._thread == _thread.get_ident() or sys.is_finalizing():
            self._see_out()

    def _tend(self) -> None:
        # One that came just before the release found the lock held, and started no thread.
        while self._entries and self._tending.acquire(blocking=False):
            try:
                self._thread = _thread.get_ident()
                self._see_out()
            finally:
                self._thread = None
                self._tending.release()

    def _see_out(self) -> None:
        """Returns once those that there are now have begun, or failed."""
        awaited = list(self._entries)
        while awaited:
            began_at = time.monotonic()
            with contextlib.suppress(MemoryError):
                for transfer, entry in self._entries.copy().items():
                    if self._advance(transfer, entry):
                        self._entries.pop(transfer, None)
                awaited = [transfer for transfer in awaited if transfer in self._entries]
            if awaited:
                worked_s = time.monotonic() - began_at
                time.sleep(min(max(_PAUSE_FOR_WORK * worked_s, _SHORTEST_PAUSE_S), 1))

    def _advance(self, transfer: _core.Transfer, entry: _Entry) -> bool:
        """True if there is no more to do for it."""
        if not transfer.is_deferred:
            return True
        if entry.steps.gi_running:
            entry.steps = entry.begin_again()  # This call has come in the middle of its step.
        try:
            if (bound := run_for(entry.steps, 0)) is not None:
                self._engine.resume(transfer, bound)
        except Exception as error:
            transfer.give_up(str(error) or type(error).__name__)
        except BaseException:  # A signal handler's.
            entry.steps = entry.begin_again()
            raise
        return not transfer.is_deferred
