"""Asking who has a name, on a thread of its own, so that the caller can try other ways too."""

from __future__ import annotations

import _thread
import copy
import functools
import time
from collections.abc import Callable, Iterator
from typing import Generic, NamedTuple, TypeVar

from .. import (
    Address,
    Node,
    NotFound,
    PeerFailed,
    PeerRestarted,
    RegionHandle,
    Registry,
    _core,
    _work,
)

OWN_NAME = "mooncake.name"  # What an engine publishes its name in etcd as.
NOT_IN_ETCD = "an engine that is not in etcd"  # A name has no spaces.

# While searches go unanswered, this is how often another begins.
_EVERY_S = 0.1
_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.0002, 0.02

_Result = TypeVar("_Result")


class Found(NamedTuple):
    address: Address
    table: RegionHandle
    times: RegionHandle | None  # An older engine has none.


def look(node: Node, registry: Registry | None, name: str) -> Found:
    address = node.resolve(name) if registry is None else registry.find(name)
    published = node.published(address)
    # A name outlives its engine by a lease, and another may have come by the ports.
    if registry is not None and (other := published.get(OWN_NAME)) != name:
        if other is not None or not _has_claimed(node, registry, name, address, published):
            other = other or "another node"
            raise PeerFailed(f"peer {name} has gone, and {other} has its port {address.lanes[0]}")
    if _core.TABLE_NAME not in published:
        raise NotFound(f"peer {name} is not a Mooncake engine")
    table, times = RegionHandle.parse(published[_core.TABLE_NAME]), published.get(_core.TIMES_NAME)
    return Found(address, table, RegionHandle.parse(times) if times else None)


def _has_claimed(
    node: Node, registry: Registry, name: str, address: Address, published: dict[str, str]
) -> bool:
    """For an older engine, which publishes no name: the handshake must vouch for it."""
    try:
        with registry.connect(node, name) as claimant:
            answered_at = claimant.peer
    except PeerRestarted:
        return False
    # The table's key is the same before and after, so it was this process that answered.
    table = _core.TABLE_NAME
    return answered_at == address and node.published(address).get(table) == published.get(table)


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
        self._under_way = _thread.allocate_lock()  # Only the next search's thread waits for it.
        self._under_way.acquire()
        self._thread = _work.start_thread(functools.partial(self._run, ask, previous))
        if self._thread is None:
            self._run(ask, None)

    def can_be_shared(self) -> bool:
        # The collector can run a finalizer, and so a transfer, on the search's own thread.
        return self.began_at is None and self._thread != _thread.get_ident()

    def result(self) -> _Result:
        """Once it has finished."""
        if self._found is None:
            raise copy.copy(self.error)  # The traceback of one caller must not keep another.
        return self._found

    def _run(self, ask: Callable[[], _Result], previous: Search[_Result] | None) -> None:
        try:
            if previous is not None and not previous.finished:
                waited_s = time.monotonic() - (previous.began_at or time.monotonic())
                previous._under_way.acquire(timeout=max(_EVERY_S - waited_s, 0))
            self.began_at = time.monotonic()
            self._found = ask()
        except Exception as error:
            self.error = error.with_traceback(None)
        finally:
            self.ended_at = time.monotonic()
            self.finished = True
            self._under_way.release()
