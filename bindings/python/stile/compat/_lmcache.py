"""Makes LMCache keep a transfer's pages until that transfer has ended.

At its own timeout LMCache frees them, here or at the peer, and lets the transfer run on. With this
it cancels the transfer first, and waits for the end. A load that ends late is still a miss, since
the owner's lock on its pages may have expired. That lock begins at the lookup. Likewise a write
that outlasts the lock on its source has failed. Pages that are reserved for a load, or for a peer's
write, never expire, since a process that has been paused goes on before it can cancel anything.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Collection
from typing import Any

from . import (
    _lmcache_locks,
    _lmcache_p2p,
    _lmcache_pd,
    _lmcache_pd_async,
    _lmcache_reservations,
    _versions,
)
from ._lmcache_locks import TRUSTED_SHARE_OF_TTL
from ._patching import around, when_imported

_PEERS_TAG, _LOADS_TAGS = "p2p", "prefetch:"
_Call = Callable[..., Any]


_read_lock = threading.local()  # `taken_at` is from just before this thread last took one.


class _Channel:
    """An adapter's transfer client, in which a write that has outlasted its source has failed."""

    def __init__(self, client: Any):
        self._client = client
        self.source_ends: dict[int, float] = {}  # By transfer.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)

    def query_status(self, transfer: int) -> Any:
        result = self._client.query_status(transfer)
        # Only now, since the process may have been paused just before.
        if result.is_finished() and time.monotonic() > self.source_ends.get(transfer, math.inf):
            logging.getLogger("stile.compat").warning("An LMCache write outlasted its lock.")
            return type(result)(finished=True, succeeded_mask=[False] * len(result.succeeded_mask))
        return result


def guard(module: Any) -> None:
    owner = module.P2PL2Adapter

    @around(owner)
    def query_load_result(self: Any, old: _Call, task_id: int) -> Any:
        task = self._load_tasks.get(task_id)
        if task is None or task.failed:
            return old(task_id)
        result = _without_deadline(task, lambda: old(task_id))
        if result is None and _is_given_up(self._tc_client, task, task.read_task_id):
            task.failed = True
            return old(task_id)
        is_late = result is not None and time.monotonic() > task.deadline
        return module.Bitmap(len(task.keys)) if is_late else result

    @around(owner)
    def _check_write(self: Any, old: _Call, task: Any, transfer: int, now: float) -> Any:
        result = _without_deadline(task, lambda: old(task, transfer, now))
        is_writing = result is None and getattr(task, "commit_future", None) is None
        if is_writing and _is_given_up(self._tc_client, task, transfer):
            return fail_store(self, task)
        return result

    @around(owner)
    def _start_transfer(self: Any, old: _Call, task: Any, *rest: Any) -> Any:
        """LMCache leaves the pages of a write that cannot begin to their TTL, which we remove."""
        try:
            return old(task, *rest)
        except Exception as error:
            logging.getLogger("stile.compat").warning("An LMCache write did not begin: %r", error)
            return fail_store(self, task)

    def fail_store(self: Any, task: Any) -> Any:
        self._req_client.p2p_finish_write(task.reserved_keys, [False] * len(task.reserved_keys))
        return module.L2StoreResult(False, 0)


def guard_sources(module: Any) -> None:
    owner = module.P2PL2Adapter

    @around(owner)
    def submit_store_task(self: Any, old: _Call, keys: Any, objects: Any) -> Any:
        locked_at = vars(_read_lock).pop("taken_at", time.monotonic())
        task_id = old(keys, objects)
        with self._store_lock:
            if (task := self._store_tasks.get(task_id)) is not None:
                task.stile_source_end = locked_at + self._config.read_ttl_s * TRUSTED_SHARE_OF_TTL
                task.deadline = min(task.deadline, task.stile_source_end)
        return task_id

    @around(owner)
    def _check_write(self: Any, old: _Call, task: Any, transfer: int, now: float) -> Any:
        if not isinstance(self._tc_client, _Channel):
            self._tc_client = _Channel(self._tc_client)
        self._tc_client.source_ends[transfer] = getattr(task, "stile_source_end", task.deadline)
        try:
            return old(task, transfer, now)
        finally:
            del self._tc_client.source_ends[transfer]


def guard_nixl(module: Any) -> None:
    @around(module.NixlTransferChannelClient)
    def close(self: Any, _old: _Call) -> None:
        """As for Mooncake. Each is forgotten only once it has ended."""
        with self._lock:
            task_ids = list(self._tasks)
        for task_id in task_ids:
            with contextlib.suppress(KeyError):
                self.cancel(task_id)


def guard_mooncake(module: Any) -> None:
    owner = module.MooncakeTeTransferChannelClient
    has_one_batch = _versions.version_of("lmcache") == "0.5.9"

    def batches_of(task: Any) -> list[int]:
        return [task[0]] if has_one_batch else list(task.pending_batches)

    @around(owner)
    def cancel(self: Any, old: _Call, task_id: int) -> bool:
        """False: a later poll finds that it has ended."""
        with self._lock:
            batch_ids = batches_of(self._tasks[task_id])
        self._ctx.mooncake_te_engine._cancel(batch_ids)
        return False

    @around(owner)
    def close(self: Any, _old: _Call) -> None:
        """LMCache would forget transfers that still run, though another adapter may be using it."""
        with self._lock:
            batch_ids = [each for task in self._tasks.values() for each in batches_of(task)]
        self._ctx.mooncake_te_engine._cancel(batch_ids, waits=True)


class _LastingLock:
    """LMCache's TTLLock, locked once, and with no TTL."""

    def __init__(self) -> None:
        self._count = 1

    def lock(self) -> None:
        self._count += 1

    def unlock(self) -> None:
        self._count = max(self._count - 1, 0)

    def reset(self) -> None:
        self._count = 0

    def is_locked(self) -> bool:
        return self._count > 0


def guard_reservations(module: Any) -> None:
    @around(module.BaseL1Manager)
    def _put_staging(self: Any, old: _Call, key: Any, tag: str, entry: Any) -> None:
        if tag == _PEERS_TAG or tag.startswith(_LOADS_TAGS):
            entry.write_lock = _LastingLock()
        old(key, tag, entry)


def guard_read_lock_times(module: Any) -> None:
    @around(module.BaseL1Manager)
    def reserve_read(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        _read_lock.taken_at = time.monotonic()
        return old(*arguments, **keywords)


def _without_deadline(task: Any, poll: _Call) -> Any:
    """NIXL raises for a failed transfer, which LMCache would poll for ever. That one is overdue.

    So is one that its client has forgotten, which has ended.
    """
    deadline, task.deadline = task.deadline, math.inf
    try:
        return poll()
    except Exception as error:
        is_nixls = type(error).__name__.startswith("nixl")  # They have no base of their own.
        if not is_nixls and not isinstance(error, KeyError):
            raise
        logging.getLogger("stile.compat").warning("An LMCache transfer failed: %s", error)
        deadline = -math.inf
        return None
    finally:
        task.deadline = deadline


def _is_given_up(channel: Any, task: Any, transfer: int) -> bool:
    if time.monotonic() <= task.deadline:
        return False
    try:
        is_cancelled = bool(channel.cancel(transfer))
    except KeyError:
        return True
    if is_cancelled:
        logging.getLogger("stile.compat").warning("An LMCache transfer timed out: cancelled it.")
    return is_cancelled


def _guard_in(versions: Collection[str], name: str, *guards: Callable[[Any], None]) -> None:
    """A guard relies on what private calls mean, which other versions change under one name."""

    def change(module: Any) -> None:
        if _versions.version_of("lmcache") in versions:
            for each in guards:
                each(module)

    when_imported(f"lmcache.v1.{name}", change)


def _guard_async_backend(module: Any) -> None:
    counts = _versions.version_of("lmcache") in _versions.LMCACHE_COUNTING_BACKENDS
    _lmcache_pd_async.guard(module, counts_requests=counts)


_SERVERS, _BACKENDS = _versions.LMCACHE_SERVERS, _versions.LMCACHE_BACKENDS
_guard_in(
    _SERVERS,
    "distributed.l2_adapters.p2p_l2_adapter",
    guard,
    _lmcache_locks.guard_reader,
    guard_sources,
)
_guard_in(_SERVERS, "distributed.transfer_channel.impl.mooncake_te_impl", guard_mooncake)
_guard_in(_SERVERS, "distributed.transfer_channel.impl.nixl_impl", guard_nixl)
_guard_in(
    _SERVERS,
    "distributed.l1_manager.base",
    guard_reservations,
    guard_read_lock_times,
    _lmcache_locks.guard_manager,
)
_guard_in(_SERVERS, "distributed.p2p", _lmcache_reservations.guard_writer)
_guard_in(
    _SERVERS,
    "multiprocess.modules.p2p_controller",
    _lmcache_reservations.guard_owner,
    _lmcache_locks.guard_owner,
)
_guard_in(_BACKENDS, "storage_backend.pd_backend", _lmcache_pd.guard)
_guard_in(_BACKENDS, "storage_backend.pd_backend_async", _guard_async_backend)
_guard_in(_BACKENDS, "storage_backend.p2p_backend", _lmcache_p2p.guard)
