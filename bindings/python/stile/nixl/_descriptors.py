"""NIXL's lists of (address, size, device), from tuples, arrays or tensors."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

from .. import _core, _storages
from ._errors import (
    nixlInvalidParamError,
    nixlMismatchError,
    nixlNotSupportedError,
    translated,
    translated_from_a_peer,
)

DRAM_SEG, VRAM_SEG = MEMORY_TYPES = "DRAM", "VRAM"
_OLDER_NAMES = {"cpu": DRAM_SEG, "cuda": VRAM_SEG}

_List = TypeVar("_List", bound="Descriptors")


class Descriptors:
    def __init__(self, mem_type: str, descs: object = ()):
        self._type = _OLDER_NAMES.get(mem_type, mem_type)
        if self._type not in MEMORY_TYPES:
            raise nixlNotSupportedError(f"Stile moves DRAM and VRAM, not {mem_type!r}")
        with translated:
            self._rows = descs if isinstance(descs, _core.Integers) else _core.Integers(descs, 3)
        self._tensors: list[Any] = []

    @classmethod
    def _of(cls: type[_List], descs: Any, mem_type: str | None) -> _List:
        if isinstance(descs, cls):
            return descs
        if isinstance(descs, Descriptors):
            made = cls(descs._type, descs._rows)
            made._tensors = descs._tensors
            return made
        if hasattr(descs, "data_ptr"):
            descs = [descs]
        if isinstance(descs, (list, tuple)) and descs and hasattr(descs[0], "data_ptr"):
            made = cls(DRAM_SEG if descs[0].get_device() < 0 else VRAM_SEG, map(_describe, descs))
            # A view of our own keeps the storage, even if the caller's is pointed elsewhere.
            made._tensors = [each.detach() if hasattr(each, "detach") else each for each in descs]
            return made
        if mem_type is None:
            raise nixlInvalidParamError('descriptors need a mem_type: "DRAM" or "VRAM"')
        return cls(mem_type, descs)

    def getType(self) -> str:
        """Either "DRAM" or "VRAM"."""
        return self._type

    def descCount(self) -> int:
        """How many descriptors it has."""
        return self._rows.rows()

    def isEmpty(self) -> bool:
        """Whether it has none."""
        return self.descCount() == 0

    def __getitem__(self, index: int) -> tuple[Any, ...]:
        return tuple(self._rows.row(range(self.descCount())[index]))

    def __reduce__(self) -> tuple[Callable[[bytes], Descriptors], tuple[bytes]]:
        return deserialize, (serialize(self),)


class nixlXferDList(Descriptors):
    """Descriptors to transfer. It cannot be changed."""


class nixlRegDList(Descriptors):
    """Descriptors to register. It cannot be changed."""

    def trim(self) -> nixlXferDList:
        """The same descriptors, to transfer."""
        return nixlXferDList._of(self, None)

    def __getitem__(self, index: int) -> tuple[Any, ...]:
        return *super().__getitem__(index), b""


# The tag of a serialized list. Another format will take other numbers.
_KINDS = {
    1: (nixlXferDList, DRAM_SEG),
    2: (nixlXferDList, VRAM_SEG),
    3: (nixlRegDList, DRAM_SEG),
    4: (nixlRegDList, VRAM_SEG),
}
_TAGS = {kind: tag for tag, kind in _KINDS.items()}


def serialize(descs: Descriptors) -> bytes:
    return descs._rows.serialize(_TAGS[type(descs), descs._type])


def deserialize(data: bytes) -> Descriptors:
    with translated_from_a_peer:
        tag, rows = _core.Integers.deserialize(data)
    if tag not in _KINDS:
        raise nixlMismatchError("the descriptors are of another version of Stile")
    kind, mem_type = _KINDS[tag]
    return kind(mem_type, rows)


def _describe(tensor: Any) -> tuple[int, int, int]:
    if not tensor.is_contiguous():
        raise nixlInvalidParamError("a tensor is not contiguous")
    _storages.lock(tensor)  # Only to wait for a share that has begun.
    return tensor.data_ptr(), tensor.numel() * tensor.element_size(), max(tensor.get_device(), 0)
