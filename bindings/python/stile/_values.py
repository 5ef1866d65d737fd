"""Names for a peer and for its memory. All can be compared, hashed and pickled."""

from __future__ import annotations

import enum
import operator
from dataclasses import dataclass, field
from typing import TypeVar

from . import _core

_T = TypeVar("_T")


def expect(kind: type[_T], value: _T) -> _T:
    """Returns `value`, or says what it should have been."""
    if not isinstance(value, kind):
        raise TypeError(f"expected {kind.__name__}, not {type(value).__name__}")
    return value


def encodable(text: str) -> str:
    """For calls that are given a secret: were the core to refuse, it would print every argument."""
    expect(str, text).encode()
    return text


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

    A plus sign marks a fallback. Whatever takes an Address also takes its text. One that a node
    gives out ends in "@" and the incarnation of its process. Equality compares lanes alone.
    """

    text: str = field(compare=False)
    _lanes: str = field(init=False, repr=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "text", _core.normal_address(expect(str, self.text)))
        object.__setattr__(self, "_lanes", self.text.partition("@")[0])

    @property
    def incarnation(self) -> int:
        """Of the process that gave it out, or zero for whoever has these lanes."""
        return int(self.text.partition("@")[2] or "0", 16)

    @property
    def lanes(self) -> tuple[str, ...]:
        """The "host:port" of each lane."""
        return tuple(lane.lstrip("+") for lane in self._lanes.split(","))

    def __str__(self) -> str:
        return self.text


def to_address(peer: Address | str) -> Address:
    return Address(peer) if isinstance(peer, str) else expect(Address, peer)


@dataclass(frozen=True, slots=True)
class RemoteAddress:
    """One byte of a peer's memory. Adding a number moves it on by that many bytes."""

    key: int = field(repr=False)
    offset: int
    owner: int = 0
    region_bytes: int = field(default=1 << 64, repr=False, compare=False)
    """The most that its region can hold."""

    def __add__(self, size_bytes: int) -> RemoteAddress:
        offset = self.offset + operator.index(size_bytes)
        return RemoteAddress(self.key, offset, self.owner, self.region_bytes)


@dataclass(frozen=True, slots=True)
class RegionHandle:
    """What a peer needs in order to use a region. Whoever has it has its rights."""

    key: int = field(repr=False)
    size_bytes: int
    rights: Rights
    owner: int = 0
    """The incarnation of the process that has the region. Zero stands for the endpoint's peer."""

    @staticmethod
    def parse(text: str) -> RegionHandle:
        """Reads what `str()` gives, such as "9f3c2a7be01d4c55:2097152:rwa@51e07c3d9a2b6f48"."""
        key, size_bytes, rights, owner = _core.parse_handle(encodable(text))
        return RegionHandle(key, size_bytes, Rights(rights), owner)

    def at(self, offset: int) -> RemoteAddress:
        """The byte at `offset` in the region."""
        return RemoteAddress(self.key, operator.index(offset), self.owner, self.size_bytes)

    def __str__(self) -> str:
        return _core.format_handle(self.at(0), self.size_bytes, self.rights.value)
