"""Makes LMCache keep a transfer's pages until that transfer has ended.

At its own timeout LMCache frees them, here or at the peer, and lets the transfer run on. With this
it cancels the transfer first, and waits for the end. A load that ends late is still a miss, since
the owner's lock on its pages may have expired. That lock begins at the lookup. Pages that are
reserved for a peer's write never expire, since a writer that has been paused goes on before it can
cancel anything.
"""

import logging
import math
import time
from collections.abc import Callable
from typing import Any

from . import _lmcache_p2p, _lmcache_pd, _lmcache_pd_async, _lmcache_reservations
from ._patching import around, when_imported

_PEERS_TAG = "p2p"
_TRUSTED_SHARE_OF_TTL = 0.99  # The owner's clock may run faster than ours.
_Call = Callable[..., Any]


def guard(module: Any) -> None:
    owner = getattr(module, "P2PL2Adapter", None)
    if not all(hasattr(owner, name) for name in ("query_load_result", "_check_write")):
        log = logging.getLogger("stile.compat")
        log.warning("In this LMCache, a transfer that times out may overwrite another's cache.")
        return

    if hasattr(owner, "_process_lookup_result"):
        _end_loads_within_their_locks(owner)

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

    if hasattr(owner, "_start_transfer"):
        around(owner)(_start_transfer)


def _end_loads_within_their_locks(owner: Any) -> None:
    def lock_ends(adapter: Any) -> Any:
        """For each of its `_remote_addresses`, until when the owner keeps the chunk there."""
        return vars(adapter).setdefault("_stile_lock_ends", {})

    @around(owner)
    def _process_lookup_result(
        self: Any, old: _Call, keys: Any, addresses: Any, *began_at: float
    ) -> Any:
        if began_at and hasattr(self._config, "read_ttl_s"):  # Not every LMCache may tell both.
            end = began_at[0] + _TRUSTED_SHARE_OF_TTL * self._config.read_ttl_s
            lock_ends(self).update((key, end) for key, at in zip(keys, addresses) if at.is_valid())
        return old(keys, addresses, *began_at)

    @around(owner)
    def submit_load_task(self: Any, old: _Call, keys: Any, objects: Any) -> Any:
        task = self._load_tasks[task_id := old(keys, objects)]
        task.deadline = min([task.deadline, *(lock_ends(self).get(key, math.inf) for key in keys)])
        return task_id

    @around(owner)
    def submit_unlock(self: Any, old: _Call, keys: Any) -> None:
        old(keys)
        for key in keys:
            if key not in self._remote_addresses:
                lock_ends(self).pop(key, None)


def guard_mooncake(module: Any) -> None:
    owner = getattr(module, "MooncakeTeTransferChannelClient", None)
    if not hasattr(owner, "cancel"):
        return

    @around(owner)
    def cancel(self: Any, old: _Call, task_id: int) -> bool:
        """False: a later poll finds that it has ended."""
        with self._lock:
            batch_ids = list(self._tasks[task_id].pending_batches)
        self._ctx.mooncake_te_engine._cancel(batch_ids)
        return False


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
    owner = getattr(module, "BaseL1Manager", None)
    if not hasattr(owner, "_put_staging"):
        log = logging.getLogger("stile.compat")
        log.warning("In this LMCache, a writer that has been paused may overwrite another's cache.")
        return

    @around(owner)
    def _put_staging(self: Any, old: _Call, key: Any, tag: str, entry: Any) -> None:
        if tag == _PEERS_TAG:
            entry.write_lock = _LastingLock()
        old(key, tag, entry)


def _without_deadline(task: Any, poll: _Call) -> Any:
    """NIXL raises for a failed transfer, which LMCache would poll for ever. That one is overdue."""
    deadline, task.deadline = task.deadline, math.inf
    try:
        return poll()
    except Exception as error:
        if not type(error).__name__.startswith("nixl"):  # They have no base of their own.
            raise
        logging.getLogger("stile.compat").warning("An LMCache transfer failed: %s", error)
        deadline = -math.inf
        return None
    finally:
        task.deadline = deadline


def _is_given_up(channel: Any, task: Any, transfer: int) -> bool:
    if time.monotonic() <= task.deadline or not hasattr(channel, "cancel"):
        return False
    if is_cancelled := bool(channel.cancel(transfer)):
        logging.getLogger("stile.compat").warning("An LMCache transfer timed out: cancelled it.")
    return is_cancelled


when_imported("lmcache.v1.distributed.l2_adapters.p2p_l2_adapter", guard)
when_imported("lmcache.v1.distributed.transfer_channel.impl.mooncake_te_impl", guard_mooncake)
when_imported("lmcache.v1.distributed.l1_manager.base", guard_reservations)
when_imported("lmcache.v1.distributed.p2p", _lmcache_reservations.guard_writer)
when_imported("lmcache.v1.multiprocess.modules.p2p_controller", _lmcache_reservations.guard_owner)
when_imported("lmcache.v1.storage_backend.pd_backend", _lmcache_pd.guard)
when_imported("lmcache.v1.storage_backend.pd_backend_async", _lmcache_pd_async.guard)
when_imported("lmcache.v1.storage_backend.p2p_backend", _lmcache_p2p.guard)
