"""An LMCache reader uses a peer's read lock, and ends it, only until that lock expires.

The owner only counts its readers, so to end a lock that has expired ends another's. An unlock can
be held up for any time, so the owner must judge it. It numbers each lookup by its own clock, and
the unlock says, as one more key, between which two readings of that clock it counts.
"""

import math
import secrets
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from ._patching import around

TRUSTED_SHARE_OF_TTL = 0.99  # The owner's clock may run faster than ours.
_TERMS_MODEL = "stile-lock"
_TERM = struct.Struct("<2q16x")  # As long as a chunk's hash.
_LEAST_READING = 1 << 62  # An owner without this guard counts its lookups from 0.
_Call = Callable[..., Any]
_unlock = threading.local()  # `counts` says whether the one that this thread handles still does.


class _Lock(NamedTuple):
    end: float = math.inf  # By the reader's clock.
    lookup: int = 0  # The owner's number for it.


def guard_reader(module: Any) -> None:
    owner = module.P2PL2Adapter
    queried = threading.local()  # `task` is the lookup that this thread last asked about.

    def locks_of(adapter: Any) -> Any:
        """By key, one for each lookup that is yet to be unlocked."""
        return vars(adapter).setdefault("_stile_locks", {})

    @around(owner)
    def query_lookup_and_lock_result(self: Any, old: _Call, task_id: int) -> Any:
        queried.task = self._lookup_tasks.get(task_id)
        return old(task_id)

    @around(owner)
    def _process_lookup_result(
        self: Any, old: _Call, keys: Any, addresses: Any, began_at: float
    ) -> Any:
        end = began_at + TRUSTED_SHARE_OF_TTL * self._config.read_ttl_s
        lock = _Lock(end, queried.task.remote_task_id)
        for key, address in zip(keys, addresses):
            if address.is_valid():
                locks_of(self).setdefault(key, []).append(lock)
        return old(keys, addresses, began_at)

    @around(owner)
    def submit_load_task(self: Any, old: _Call, keys: Any, objects: Any) -> Any:
        task = self._load_tasks[task_id := old(keys, objects)]
        locks = locks_of(self)
        task.deadline = min([task.deadline, *(locks[key][-1].end for key in keys if key in locks)])
        return task_id

    @around(module.PeerL2AdapterBase)
    def submit_unlock(self: Any, old: _Call, keys: Any) -> None:
        locks, now, held, oldest = locks_of(self), time.monotonic(), [], _Lock()
        for key in keys:
            first, *others = sorted(locks.pop(key, [_Lock()]))
            if others:
                locks[key] = others
            if now < first.end:
                held.append(key)
                oldest = min(oldest, first)
        if oldest.lookup >= _LEAST_READING:
            until = oldest.lookup + int(1e9 * TRUSTED_SHARE_OF_TTL * self._config.read_ttl_s)
            held.append(module.ObjectKey(_TERM.pack(oldest.lookup, until), _TERMS_MODEL, 0))
        old(held)


def guard_owner(module: Any) -> None:
    owner = module.P2PController
    # It is random, so that an unlock for an earlier process at this address does not count.
    origin = _LEAST_READING + secrets.randbits(61)

    def reading() -> int:
        return origin + time.monotonic_ns()

    @around(owner)
    def p2p_lookup_and_lock(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        with self._job_lock:
            self._next_task_id = max(self._next_task_id, reading())
        return old(*arguments, **keywords)

    @around(owner)
    def p2p_unlock_objects(self: Any, old: _Call, keys: list[Any]) -> None:
        if keys and keys[-1].model_name == _TERMS_MODEL:
            *keys, term = keys
            since, until = _TERM.unpack(term.chunk_hash)
            if not since <= reading() < until:
                return
            _unlock.counts = lambda: reading() < until
        try:
            old(keys)
        finally:
            vars(_unlock).clear()


class _KeysInTerm(list[Any]):
    """The manager goes through them under its lock, so nobody locks one anew once it has passed."""

    def __init__(self, keys: Iterable[Any], counts: Callable[[], bool]):
        super().__init__(keys)
        self._counts = counts

    def __iter__(self) -> Iterator[Any]:
        return (key for key in super().__iter__() if self._counts())


def guard_manager(module: Any) -> None:
    """The owner may be paused for any time between its own check and this."""

    @around(module.BaseL1Manager)
    def finish_read(self: Any, old: _Call, keys: list[Any], *rest: Any, **more: Any) -> Any:
        counts = vars(_unlock).get("counts")
        return old(_KeysInTerm(keys, counts) if counts else keys, *rest, **more)
