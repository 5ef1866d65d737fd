"""Asking who has a name, on a thread of its own, so that the caller can try other ways too."""

from __future__ import annotations

import _thread
import copy
import functools
import time
from collections.abc import Callable, Iterator
from typing import Generic, NamedTuple, TypeVar

from .. import Address, Node, NotFound, PeerRestarted, RegionHandle, _core, _work
from . import _names

# While searches go unanswered, this is how often another begins.
_EVERY_S = 0.1
_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.0002, 0.02

_Result = TypeVar("_Result")


class Found(NamedTuple):
    address: Address
    table: RegionHandle
    times: RegionHandle
    has_raw_clock: bool  # Then the times are by that.
    record: _core.PeerRecord
    standing: int | None  # See stile/leased_names.hpp.
    is_successor: bool  # The name's tag is that of another process that had the same fixed port.


def look(node: Node, engine: _core.Engine, name: str, in_etcd: bool) -> Found:
    """With etcd, only a node that has claimed the name is asked.

    Another may have come by its ports: by all if it has died, or by the first while it lives.
    """
    holder = engine.find_holder(node._core, name) if in_etcd else None
    socket, tag = (name, None) if in_etcd else _names.untagged(name)
    address = Address(holder.peer()) if holder else _names.locate(node, socket)
    published = node.published(address)
    if not published.keys() >= {_core.TABLE_NAME, _core.TIMES_NAME}:
        raise NotFound(f"peer {name} is not a Mooncake engine")
    table = RegionHandle.parse(published[_core.TABLE_NAME])
    has_raw_clock = _core.RAW_TIMES_NAME in published
    times = RegionHandle.parse(
        published[_core.RAW_TIMES_NAME if has_raw_clock else _core.TIMES_NAME]
    )
    has_other_tag = tag is not None and tag != _names.tag_of(table.owner)
    if has_other_tag and _names.FIXED_PORT not in published:
        raise PeerRestarted(f"peer {name} has gone, and another process has its port")
    if holder and holder.incarnation() not in (0, table.owner):
        # The key of its standing would be asked of its successor, for good.
        raise PeerRestarted(f"peer {name} restarted while it was being looked up")
    standing = holder.standing() if holder else None
    record = engine.record_of(table.owner)
    return Found(address, table, times, has_raw_clock, record, standing, has_other_tag)


def was_silence(error: Exception) -> bool:
    """As in an outage. A lane that refuses a connection, or our key, has answered."""
    return bool(getattr(error, "_was_silence", False))


def pauses() -> Iterator[float]:
    """How long to sleep between looks at a search."""
    pause_s = _SHORTEST_PAUSE_S
    while True:
        yield pause_s
        pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)


class Search(Generic[_Result]):
    """Callers share one until it begins. What it finds is then no older than their calls.

    Callers take no lock, for one to overtake another at, or for a finalizer to find held.
    """

    def __init__(self, ask: Callable[[], _Result], previous: Search[_Result] | None):
        self.began_at: float | None = None
        self.finished = False
        self.ended_at = 0.0
        self.error = Exception()
        self._found: _Result | None = None
        self._thread: int | None = None
        self._under_way = _thread.allocate_lock()  # Only another search's thread waits for it.
        self._under_way.acquire()
        self._thread = _work.start_thread(functools.partial(self._run, ask, previous))
        if self._thread is None:
            self._run(ask, None)

    def can_be_shared(self) -> bool:
        # The collector can run a finalizer, and so a transfer, on the search's own thread.
        return self.began_at is None and self._thread != _thread.get_ident()

    def wait(self, timeout_s: float) -> bool:
        """Whether it has finished. It is for one thread, on which no signal handler runs."""
        return self.finished or self._under_way.acquire(timeout=timeout_s)

    def result(self) -> _Result:
        """Once it has finished."""
        if self._found is None:
            raise copy.copy(self.error)  # The traceback of one caller must not keep another.
        return self._found

    def _run(self, ask: Callable[[], _Result], previous: Search[_Result] | None) -> None:
        try:
            if previous is not None:
                waited_s = time.monotonic() - (previous.began_at or time.monotonic())
                previous.wait(max(_EVERY_S - waited_s, 0))
            self.began_at = time.monotonic()
            self._found = ask()
        except Exception as error:
            self.error = error.with_traceback(None)
        finally:
            self.ended_at = time.monotonic()
            self.finished = True
            self._under_way.release()
