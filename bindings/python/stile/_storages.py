"""Keeping torch from moving a tensor's bytes, by `resize_` or `share_memory_`, while they are lent.

torch counts no borrowers, and frees the old bytes. See journal/locking-a-torch-storage.md.
"""

import ctypes
import functools
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from . import _core, _work

# Each moves the bytes into shared memory of its kind, unless they are there already.
_BY_DESCRIPTOR, _BY_NAME = "_share_fd_cpu_", "_share_filename_cpu_"
# Every version's StorageImpl is longer than this.
_SEARCHED_BYTES = 64
_NAP_S = 0.001
# For how long a queue's thread waits for a loan to end: in all, and while no work is outstanding.
# Unlike a clock, a count leaves out the time for which the process is paused.
_MOST_NAPS, _MOST_IDLE_NAPS = 30_000, 1_000

epoch = 0
"""A lock from an earlier one is void. Each fork that undoes any locks begins another."""
_shares: dict[object, tuple[int, int]] = {}  # The storage and the thread of each that is running.


def lock(tensor: Any) -> _core.Memory:
    """For a tensor or a storage of torch's. It stays where it is for as long as the result lives.

    Another thread may move it until this returns, so take its address afterwards.
    """
    storage = tensor.untyped_storage() if hasattr(tensor, "untyped_storage") else tensor
    if not hasattr(storage, "resizable") or not hasattr(storage, "_cdata"):
        return _core.Memory.at(0, 0, False)
    _guard_sharing()
    _guard_views()
    key, offset, us = storage._cdata, _offset_of_resizable(), threading.get_ident()
    locked = _core.lock_storage(storage, key, 0 if offset is None else key + offset)
    # A share lists itself before it looks for a lock, so one of the two sees the other.
    while any(shared == key and thread != us for shared, thread in _shares.copy().values()):
        time.sleep(_NAP_S)
    return locked


def holds(tensor: Any, memory: _core.Memory) -> bool:
    """Whether its storage still has those bytes, which it had before it was locked."""
    if memory.size_bytes == 0 or not hasattr(tensor, "untyped_storage"):
        return True
    storage = tensor.untyped_storage()
    return bool(0 <= memory.address - storage.data_ptr() < storage.nbytes())


@functools.cache
def _guard_sharing() -> None:
    kind = sys.modules["torch"].UntypedStorage
    for name in _BY_DESCRIPTOR, _BY_NAME:
        if not hasattr(share := getattr(kind, name), "_heeds_stile"):
            setattr(kind, name, _guarded(name, share))
    unguarded = _calls_that_share()
    while unguarded:
        time.sleep(_NAP_S)
        unguarded &= _calls_that_share()


@functools.cache
def _guard_views() -> None:
    if (offset := _offset_of_resizable()) is not None:
        _core.watch_views(sys.modules["torch"]._C._TensorBase.numpy, offset)


def _calls_that_share() -> set[FrameType]:
    """Those of other threads. torch puts a `wrapper` around each of its ways to share."""
    names, module = ("wrapper", _BY_DESCRIPTOR, _BY_NAME), vars(sys.modules["torch"].storage)
    stacks = sys._current_frames()
    del stacks[threading.get_ident()]
    frames = (frame for top in stacks.values() for frame, _ in traceback.walk_stack(top))
    return {it for it in frames if it.f_globals is module and it.f_code.co_name in names}


def _guarded(name: str, share: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(share)
    def share_unless_lent(storage: Any, *arguments: Any, **keywords: Any) -> Any:
        token = object()
        for _ in _tries():
            try:
                _shares[token] = storage._cdata, threading.get_ident()
                if not _core.is_storage_locked(storage._cdata) or name not in _movers_of(storage):
                    return share(storage, *arguments, **keywords)
            finally:
                _shares.pop(token, None)
        raise BufferError("Stile is using this tensor's memory; share it before giving it to Stile")

    setattr(share_unless_lent, "_heeds_stile", True)
    return share_unless_lent


def _tries() -> Iterator[None]:
    """A queue shares on its own thread, after `put` has returned, and drops what it cannot share.

    So that thread waits for operations to end. Any other has a caller to refuse.
    """
    yield
    is_a_queues = threading.current_thread().name == "QueueFeederThread"
    naps = idle_naps = 0
    while is_a_queues and naps < _MOST_NAPS and idle_naps < _MOST_IDLE_NAPS:
        time.sleep(_NAP_S)
        naps, idle_naps = naps + 1, idle_naps + 1 if _work.let_go_of_buffers() else 0
        yield


def _movers_of(storage: Any) -> tuple[str, ...]:
    if storage.device.type != "cpu":
        return ()
    if not storage.is_shared():
        return _BY_DESCRIPTOR, _BY_NAME
    try:
        storage._get_shared_fd()
    except RuntimeError:
        return (_BY_DESCRIPTOR,)
    return (_BY_NAME,)


@functools.cache
def _offset_of_resizable() -> int | None:
    """Finds that flag in a storage of our own, by trying what differs in one that is fixed."""
    torch: Any = sys.modules["torch"]
    free = torch.UntypedStorage(8, device="cpu")
    fixed = torch.frombuffer(bytearray(8), dtype=torch.uint8).untyped_storage()
    fields = ctypes.c_uint8 * _SEARCHED_BYTES
    ours, theirs = fields.from_address(free._cdata), fields.from_address(fixed._cdata)
    for offset in reversed(range(_SEARCHED_BYTES)):  # Its pointers come first.
        if (ours[offset], theirs[offset]) == (1, 0) and free.resizable():
            ours[offset] = 0
            try:
                return None if free.resizable() else offset
            finally:
                ours[offset] = 1
    return None


def _forget_the_parents() -> None:
    global epoch
    _shares.clear()
    epoch += _core.unlock_all_storages()


os.register_at_fork(after_in_child=_forget_the_parents)
