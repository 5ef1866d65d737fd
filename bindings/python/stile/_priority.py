"""Which work goes first where a link is short (docs/priority.md)."""

from __future__ import annotations

from typing import Literal, TypeAlias

from ._errors import InvalidArgument

Priority: TypeAlias = Literal["urgent", "normal", "bulk"]

_NAMES: tuple[Priority, ...] = ("bulk", "normal", "urgent")


def to_number(priority: Priority) -> int:
    if priority not in _NAMES:
        raise InvalidArgument(f'priority must be "urgent", "normal" or "bulk", not {priority!r}')
    return _NAMES.index(priority) - 1


def from_number(number: int) -> Priority:
    return _NAMES[number + 1]
