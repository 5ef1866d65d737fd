"""What a sender keeps asking about the processes that it knows, though it sends them nothing.

If etcd fails after one of those has been replaced, only what was learnt before can show that.
"""

from __future__ import annotations

import contextlib
import functools
import math
import time
import weakref

from .. import Error, Node, PeerFailed, PeerRestarted, RegionHandle, Registry, _core, _work
from . import _clock, _search
from ._process import Process

# Between requests, however many processes there are: a cluster's senders must not overload etcd.
_PAUSE_S = 0.25
# So many have their turns while a successor starts.
_FEW = 7
# For more, every name is listed once a second, unless etcd has too many for each sender to do so.
_LISTING_PAUSE_S, _MOST_LISTED = 1, 128
# A listing also reads the notes of released names. If it is slow, they take turns until the next.
_MOST_TIME_LISTING, _LONGEST_REST_S = 0.05, 30
# In so long, the drift of two clocks could hide 0.6 s of a pause. To lose a name takes 3.
_CLOCKS_EVERY_S = 300
_CLOCKS_PAUSE_S = 1

_Names = dict[weakref.ref[Process], tuple[str, Node | None]]


class Watch:
    """Asks etcd about processes that do not tell until when their names are safe.

    Any thread may use it. Its own thread runs from the first `add` until it is dropped.
    """

    def __init__(self, registry: Registry):
        self._registry = registry
        self._names: _Names = {}
        self._has_thread = False

    def add(self, name: str, process: Process, node: Node | None = None) -> None:
        """For as long as the process is known."""
        self._names[weakref.ref(process)] = name, node
        if not self._has_thread:
            run = functools.partial(_run, weakref.ref(self), self._registry, self._names)
            self._has_thread = _work.start_thread(run) is not None


def _run(watch: weakref.ref[Watch], registry: Registry, names: _Names) -> None:
    turns: list[weakref.ref[Process]] = []
    may_list_at = 0.0
    while True:
        lists = len(names) > _FEW and time.monotonic() + _LISTING_PAUSE_S >= may_list_at
        time.sleep(_LISTING_PAUSE_S if lists else _PAUSE_S)
        if watch() is None or _work.is_exiting():
            return
        with contextlib.suppress(Error, MemoryError):
            for known in names.copy() if lists or not turns else ():
                if known() is None:
                    del names[known]
            if lists:
                began_at, listed = time.monotonic(), 0
                with contextlib.suppress(Error):
                    listed = _ask_about(names.copy(), registry, lists)
                rest_s = min((time.monotonic() - began_at) / _MOST_TIME_LISTING, _LONGEST_REST_S)
                may_list_at = began_at + rest_s if listed <= _MOST_LISTED else math.inf
            elif turns := turns or list(names.copy()):
                if (known := turns.pop(0)) in names and known() is not None:
                    _ask_about({known: names[known]}, registry, lists)


def _ask_about(names: _Names, registry: Registry, lists: bool) -> int:
    """Returns how many names etcd gave. It keeps no process meanwhile, nor so its engine."""
    were_replaced = {known for known in names if getattr(known(), "replaced", False)}
    holders = registry.list() if lists else {it: registry.find(it) for it, _ in names.values()}
    for known, (name, node) in names.items():
        if (process := known()) is None or (holder := holders.get(name)) is None:
            continue
        if holder == process.address:
            if known in were_replaced:  # What a transfer has learnt since may be newer.
                process.replaced = False
        elif set(holder.lanes).isdisjoint(process.address.lanes):
            process.replaced = True
        elif holder != process.last_holder and node is not None:
            # Its own address changes as a card comes up, but a successor may spell a lane alike.
            process.replaced = _table_of(registry, node, name) != process.table
        process.last_holder = holder
    return len(holders)


def _table_of(registry: Registry, node: Node, name: str) -> RegionHandle | None:
    with contextlib.suppress(PeerFailed, PeerRestarted), registry.connect(node, name) as endpoint:
        if table := node.published(endpoint.peer).get(_core.TABLE_NAME):
            return RegionHandle.parse(table)
    return None


class Clocks:
    """Reads the clocks of the other processes, so that one which has stood still is found out.

    Any thread may use it. Its own thread runs from the first `add` until it is dropped.
    """

    def __init__(self) -> None:
        self._known: set[weakref.ref[Process]] = set()
        self._has_thread = False

    def add(self, process: Process) -> None:
        """For as long as the process is known."""
        self._known.add(weakref.ref(process))
        if not self._has_thread:
            run = functools.partial(_keep_reading, weakref.ref(self), self._known)
            self._has_thread = _work.start_thread(run) is not None


def _keep_reading(clocks: weakref.ref[Clocks], known: set[weakref.ref[Process]]) -> None:
    read_at = _clock.now()
    while True:
        time.sleep(_CLOCKS_PAUSE_S)
        if clocks() is None or _work.is_exiting():
            return
        if _clock.now() >= read_at + _CLOCKS_EVERY_S:
            read_at = _clock.now()
            with contextlib.suppress(Error, MemoryError):
                known -= {it for it in known.copy() if it() is None}
                _read(list(filter(None, (it() for it in known.copy()))), read_at)


def _read(processes: list[Process], now: float) -> None:
    """Side by side, since a reading is as good as it is prompt, and some may be dead."""
    asked = {it: it.ask_edition() for it in processes if it.heard_at < now - _CLOCKS_EVERY_S / 2}
    for pause_s in _search.pauses():
        for process in [it for it in asked if asked[it].transfer.wait(0)]:
            with contextlib.suppress(Error):
                process.hear(asked.pop(process))
        if not asked or _work.is_exiting():
            return
        time.sleep(pause_s)
