"""A key to some pages of a region, for as long as one request lasts."""

from __future__ import annotations

import itertools
import operator
from collections.abc import Iterable, Sequence

from ._closing import Closing
from ._core import GrantRanges
from ._core import Region as CoreRegion
from ._errors import DeviceFailed, OutOfBounds
from ._values import RegionHandle, Rights, expect

_RANGES_AT_ONCE = 2048


class Grant(Closing):
    """`Region.grant()` makes one. It stays open until it is revoked, or its region is."""

    def __init__(
        self, region: CoreRegion, live: set[Grant], ranges: Iterable[Sequence[int]], rights: Rights
    ):
        self._core = region.grant(_gather(ranges), expect(Rights, rights).value)
        self._handle = RegionHandle.parse(self._core.handle())
        self._live = live
        live.add(self)

    @property
    def handle(self) -> RegionHandle:
        """What to give a peer. Its offsets are the region's.

        An operation with a byte outside the grant gets OutOfBounds.
        """
        return self._handle

    def revoke(self) -> None:
        """Once this returns, no byte is written or read under this handle: peers get BadKey.

        It does not wait for the network. The region and other grants go on.
        It raises DeviceFailed if a GPU that has hung may yet finish a copy.
        """
        quiet = self._core.revoke()
        self._live.discard(self)
        if not quiet:
            raise DeviceFailed("the grant is revoked, but its hung GPU may yet write to it")

    def close(self) -> None:
        """The same as `revoke()`."""
        self.revoke()

    def __repr__(self) -> str:
        return f"<stile.Grant in a region of {self._handle.size_bytes} bytes>"


def _gather(ranges: Iterable[Sequence[int]]) -> GrantRanges:
    gathered, rest = GrantRanges(), iter(ranges)
    while part := list(itertools.islice(rest, _RANGES_AT_ONCE)):
        try:
            gathered.extend(part)
        except TypeError:  # To the core, an integer that is no offset is of the wrong type.
            gathered.extend(list(map(_checked, part)))
    return gathered


def _checked(pair: Sequence[int]) -> tuple[int, int]:
    try:
        offset, length = map(operator.index, pair)
    except (TypeError, ValueError):
        raise TypeError(f"a range is two integers, offset and length, not {pair!r}") from None
    if not 0 <= offset <= offset + length < 1 << 64:
        raise OutOfBounds(f"{length} bytes at offset {offset} are not inside the region") from None
    return offset, length
