"""Asking etcd about the processes that do not tell until when their names are safe.

If etcd fails after one of those has been replaced, only what was learnt before can show that.
"""

from __future__ import annotations

import contextlib
import functools
import time
import weakref

from .. import Error, Registry, _work
from ._process import Process

# Between requests, however many processes there are: a cluster's senders must not overload etcd.
_PAUSE_S = 0.25


class Watch:
    """Any thread may use it. Its own thread runs from the first `add` until it is dropped."""

    def __init__(self, registry: Registry):
        self._registry = registry
        self._names: dict[weakref.ref[Process], str] = {}
        self._has_thread = False

    def add(self, name: str, process: Process) -> None:
        """For as long as the process is known."""
        self._names[weakref.ref(process)] = name
        if not self._has_thread:
            run = functools.partial(_run, weakref.ref(self), self._registry, self._names)
            self._has_thread = _work.start_thread(run) is not None


def _run(
    watch: weakref.ref[Watch], registry: Registry, names: dict[weakref.ref[Process], str]
) -> None:
    turns: list[tuple[weakref.ref[Process], str]] = []
    while True:
        time.sleep(_PAUSE_S)
        if watch() is None or _work.is_exiting():
            return
        with contextlib.suppress(Error, MemoryError):
            turns = turns or list(names.copy().items())
            if turns:
                _ask_about(*turns.pop(0), registry, names)


def _ask_about(
    known: weakref.ref[Process],
    name: str,
    registry: Registry,
    names: dict[weakref.ref[Process], str],
) -> None:
    if (process := known()) is None:
        names.pop(known, None)
        return
    was_replaced = process.replaced
    del process  # It would keep the engine.
    holder = registry.find(name)
    if (process := known()) is None:
        return
    # Its own address changes as a card comes up, or is renumbered.
    if set(holder.lanes).isdisjoint(process.address.lanes):
        process.replaced = True
    elif was_replaced and holder == process.address:  # What a transfer has learnt may be newer.
        process.replaced = False
