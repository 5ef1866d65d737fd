"""Keeping torch from moving a tensor's bytes, by `resize_` or `share_memory_`, while they are lent.

torch counts no borrowers, and frees the old bytes. See journal/locking-a-torch-storage.md.
"""

import ctypes
import functools
import sys
from typing import Any

from . import _core

# Each moves the bytes into shared memory of its kind, unless they are there already.
_BY_DESCRIPTOR, _BY_NAME = "_share_fd_cpu_", "_share_filename_cpu_"
# Every version's StorageImpl is longer than this.
_SEARCHED_BYTES = 64


def lock(tensor: Any) -> _core.Memory:
    """For a tensor or a storage of torch's. It stays where it is for as long as the result lives."""
    storage = tensor.untyped_storage() if hasattr(tensor, "untyped_storage") else tensor
    if not hasattr(storage, "resizable") or not hasattr(storage, "_cdata"):
        return _core.Memory.at(0, 0, False)
    offset = _offset_of_resizable()
    flag = 0 if offset is None else storage._cdata + offset
    return _core.lock_storage(storage, flag, dict.fromkeys(_movers_of(storage), _refuse))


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


def _refuse(*_: object) -> None:
    raise BufferError("Stile is using this tensor's memory; share it before giving it to Stile")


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
