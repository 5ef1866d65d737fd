"""NIXL's lists of (address, size, device), from tuples, arrays or tensors."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from .. import _core, _storages, _tensors
from ._errors import (
    UnknownMemory,
    UnusableList,
    nixlMismatchError,
    nixlNotSupportedError,
    translated,
    translated_from_a_peer,
)

DRAM_SEG, VRAM_SEG = MEMORY_TYPES = "DRAM", "VRAM"
MEMORY_NAMES = {"DRAM": DRAM_SEG, "VRAM": VRAM_SEG, "cpu": DRAM_SEG, "cuda": VRAM_SEG}

_List = TypeVar("_List", bound="Descriptors")


class _Entry(NamedTuple):
    row: list[int]  # With its stamp, if it has one.
    info: bytes = b""
    tensor: Any = None


class Descriptors:
    """It is a table in C++. Only a list that is changed has entries in Python too."""

    def __init__(self, mem_type: str, descs: object = ()):
        if mem_type not in MEMORY_NAMES:
            raise UnknownMemory(f"Stile moves DRAM and VRAM, not {mem_type!r}")
        self._type = MEMORY_NAMES[mem_type]
        with translated:
            table = descs if isinstance(descs, _core.Integers) else _core.Integers(descs, 3)
        self._table: _core.Integers | None = table  # None while the entries are newer.
        self._entries: list[_Entry] = []
        self._tensors: dict[int, Any] = {}
        self._infos: dict[int, bytes] = {}

    @property
    def _rows(self) -> _core.Integers:
        if self._table is None:
            numbered = list(enumerate(self._entries))
            self._tensors = {at: each.tensor for at, each in numbered if each.tensor is not None}
            self._infos = {at: each.info for at, each in numbered if each.info}
            self._table = _core.Integers([each.row for each in self._entries], 3)
        return self._table

    def _to_change(self) -> list[_Entry]:
        if self._table is not None and not self._entries:
            values = self._table.values()
            self._entries = [
                _Entry(values[3 * at : 3 * at + 3], self._infos.get(at, b""), self._tensors.get(at))
                for at in range(self._table.rows())
            ]
        self._table = None
        return self._entries

    def _entry_of(self, desc: tuple[Any, ...]) -> _Entry:
        one = type(self)(self._type, [desc])
        return _Entry(one._rows.values(), one._infos.get(0, b""))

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
            made._tensors = {
                at: each.detach() if hasattr(each, "detach") else each
                for at, each in enumerate(descs)
            }
            return made
        if mem_type is None:
            raise UnusableList('descriptors need a mem_type: "DRAM" or "VRAM"')
        if getattr(descs, "ndim", 0) == 2 and descs.shape[1] != 3:
            raise UnusableList(f"an array of descriptors needs 3 columns, not {descs.shape[1]}")
        return cls(mem_type, descs)

    def getType(self) -> str:
        """Either "DRAM" or "VRAM"."""
        return self._type

    def descCount(self) -> int:
        """How many descriptors it has."""
        return len(self._entries) if self._table is None else self._table.rows()

    def isEmpty(self) -> bool:
        """Whether it has none."""
        return self.descCount() == 0

    def __getitem__(self, index: int) -> tuple[Any, ...]:
        return tuple(self._rows.row(range(self.descCount())[index]))

    def __setitem__(self, index: int, desc: tuple[Any, ...]) -> None:
        self._to_change()[index] = self._entry_of(desc)

    def append(self, desc: tuple[Any, ...]) -> None:
        """Adds one at the end. What was prepared from the list stays as it is."""
        self._to_change().append(self._entry_of(desc))

    addDesc = append

    def remDesc(self, index: int) -> None:
        """Takes out the one at that index."""
        del self._to_change()[index]

    def clear(self) -> None:
        """Takes them all out."""
        self._to_change().clear()

    def index(self, desc: tuple[Any, ...]) -> int:
        """Of the first with that address, size and device."""
        return [self[at][:3] for at in range(self.descCount())].index(tuple(desc[:3]))

    def print(self) -> None:
        """One line for each, on standard output."""
        print(self._type, *(self[at] for at in range(self.descCount())), sep="\n")

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, type(self)):
            return NotImplemented
        is_alike = (self._type, self.descCount()) == (other._type, other.descCount())
        return is_alike and all(self[at][:3] == other[at][:3] for at in range(self.descCount()))

    def __hash__(self) -> int:
        return hash(self._type)

    def __reduce__(self) -> tuple[Callable[[bytes], Descriptors], tuple[bytes]]:
        return deserialize, (serialize(self),)


class nixlXferDList(Descriptors):
    """Descriptors to transfer."""


class nixlRegDList(Descriptors):
    """Descriptors to register. Each one's info is only for storage, and does not travel."""

    def __init__(self, mem_type: str, descs: object = ()):
        super().__init__(mem_type, descs)
        if isinstance(descs, (list, tuple)):
            infos = ((at, each[3]) for at, each in enumerate(descs) if len(each) > 3 and each[3])
            self._infos = {at: it.encode() if isinstance(it, str) else it for at, it in infos}

    def trim(self) -> nixlXferDList:
        """The same descriptors, to transfer."""
        return nixlXferDList._of(self, None)

    def __getitem__(self, index: int) -> tuple[Any, ...]:
        return *super().__getitem__(index), self._infos.get(index % self.descCount(), b"")


class nixlRemoteDList:
    """It is for NIXL's device API, so making one raises nixlNotSupportedError."""

    def __init__(self, *arguments: object):
        raise nixlNotSupportedError("Stile lacks NIXL's device API")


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
        raise UnusableList("a tensor is not contiguous")
    _storages.lock(tensor)  # Only to wait for a share that has begun.
    if _tensors.is_of_torch(tensor):
        try:
            _tensors.require_plain(tensor)
        except BufferError as refusal:
            raise UnusableList(f"a tensor cannot be used in place: {refusal}") from None
    return tensor.data_ptr(), tensor.numel() * tensor.element_size(), max(tensor.get_device(), 0)
