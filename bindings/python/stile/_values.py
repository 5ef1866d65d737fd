"""Names for a peer and for its memory. All can be compared, hashed and pickled."""

from __future__ import annotations

import enum
import operator
from dataclasses import dataclass
from typing import TypeVar

from . import _core

_T = TypeVar("_T")


def expect(kind: type[_T], value: _T) -> _T:
    """Returns `value`, or says what it should have been."""
    if not isinstance(value, kind):
        raise TypeError(f"expected {kind.__name__}, not {type(value).__name__}")
    return value


class Rights(enum.Flag):
    """What peers may do with a region."""

    NONE = 0
    READ = 1
    WRITE = 2
    ATOMIC = 4
    ALL = 7


@dataclass(frozen=True, slots=True)
class Address:
    """A node's lanes, in order: "10.0.0.1:7000,10.0.1.1:7000,+192.168.0.1:7000".

    A plus sign marks a fallback. Whatever takes an Address also takes its text.
    """

    text: str

    def __post_init__(self) -> None:
        object.__setattr__(self, "text", _core.normal_address(expect(str, self.text)))

    @property
    def lanes(self) -> tuple[str, ...]:
        """The "host:port" of each lane."""
        return tuple(lane.lstrip("+") for lane in self.text.split(","))

    def __str__(self) -> str:
        return self.text


def to_address(peer: Address | str) -> Address:
    return Address(peer) if isinstance(peer, str) else expect(Address, peer)


@dataclass(frozen=True, slots=True)
class RemoteAddress:
    """One byte of a peer's memory. Adding a number moves it on by that many bytes."""

    key: int
    offset: int

    def __add__(self, size_bytes: int) -> RemoteAddress:
        return RemoteAddress(self.key, self.offset + operator.index(size_bytes))


@dataclass(frozen=True, slots=True)
class RegionHandle:
    """What a peer needs in order to use a region. Whoever has it has its rights."""

    key: int
    size_bytes: int
    rights: Rights

    @staticmethod
    def parse(text: str) -> RegionHandle:
        """Reads what `str()` gives, such as "9f3c2a7be01d4c55:2097152:rwa"."""
        key, size_bytes, rights = _core.parse_handle(expect(str, text))
        return RegionHandle(key, size_bytes, Rights(rights))

    def at(self, offset: int) -> RemoteAddress:
        """The byte at `offset` in the region."""
        return RemoteAddress(self.key, operator.index(offset))

    def __str__(self) -> str:
        return _core.format_handle(self.key, self.size_bytes, self.rights.value)
