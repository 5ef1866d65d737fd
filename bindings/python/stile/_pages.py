"""Pools of pages, here or at a peer, and pages of them by index."""

from __future__ import annotations

import array
import copy
import itertools
import operator
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, SupportsIndex

from . import _core, _storages
from ._errors import InvalidArgument
from ._memory import Buffer, borrow, lends_buffer
from ._values import RegionHandle

_NATIVE_ORDER = "@=" + ("<" if sys.byteorder == "little" else ">")
_INTEGER_FORMATS = frozenset("bBhHiIlLqQnN")
# Other threads get a turn after so many indices.
_CHUNK = 4096


class _Loan:
    """A local pool's memory. Unlike any other loan, it may be used in a forked child."""

    __slots__ = ("source", "_memory", "_epoch")

    def __init__(self, source: Buffer, memory: _core.Memory):
        self.source = source
        self._memory = memory
        self._epoch = _storages.epoch

    def memory(self) -> _core.Memory:
        if self._epoch != _storages.epoch and self._memory.device is None:
            again = borrow(self.source, writable=False, any_order=True, wait=False)
            if (again.address, again.size_bytes) != (self._memory.address, self._memory.size_bytes):
                del again  # A traceback must not keep the caller from closing it.
                raise InvalidArgument("the pool's tensor has moved since the fork; make a new pool")
            self._memory, self._epoch = again, _storages.epoch
        return self._memory


class Pages:
    """Some of a pool's pages, as `pool[indices]` gives them. Any number of transfers may use it."""

    __slots__ = ("_pages", "_loan")

    def __init__(self, pages: _core.Pages, loan: _Loan | None):
        self._pages = pages
        self._loan = loan

    @property
    def size_bytes(self) -> int:
        """Of all of them together."""
        return self._pages.size_bytes()

    def __repr__(self) -> str:
        return f"<stile.Pages of {self.size_bytes} bytes>"


class PagePool:
    """A buffer, or a peer's region or grant, divided into equal pages. It keeps the buffer alive.

    Page `i` is the `page_bytes` from `offset_bytes + i * stride_bytes` on. By default they touch,
    and there are as many as fit. A tensor's bytes count in the order that they have in memory.
    """

    __slots__ = ("_pool", "_loan")

    def __init__(
        self,
        memory: Buffer | RegionHandle,
        page_bytes: int,
        *,
        offset_bytes: int = 0,
        stride_bytes: int | None = None,
        count: int | None = None,
    ):
        offset, page = _size("offset_bytes", offset_bytes, 0), _size("page_bytes", page_bytes)
        stride = page if stride_bytes is None else _size("stride_bytes", stride_bytes)
        whole: _core.Memory | RegionHandle = memory
        if not isinstance(memory, RegionHandle):
            whole = borrow(memory, writable=False, any_order=True, wait=False)
        try:
            room = _size("the memory's size", whole.size_bytes) - offset
            size = room if count is None else (_size("count", count) - 1) * stride + page
            if not 0 < size <= room:
                raise InvalidArgument(f"these pages do not fit in {whole.size_bytes} bytes")
            if isinstance(whole, RegionHandle):
                self._pool = _core.PagePool.remote(whole.at(offset), size, page, stride)
            else:
                self._pool = _core.PagePool.local(whole, offset, size, page, stride)
            self._loan = None if isinstance(whole, RegionHandle) else _Loan(memory, whole)
        finally:
            del whole  # A traceback must not keep the caller from closing it.

    def sliced(
        self,
        *,
        offset_bytes: int = 0,
        size_bytes: int,
        stride_bytes: int | None = None,
        count: int = 1,
    ) -> PagePool:
        """The same pool, in which an index names just `count` equal slices of its page."""
        size = _size("size_bytes", size_bytes)
        stride = size if stride_bytes is None else _size("stride_bytes", stride_bytes)
        offset, pool = _size("offset_bytes", offset_bytes, 0), copy.copy(self)
        pool._pool = self._pool.sliced(offset, size, stride, _size("count", count))
        return pool

    def __len__(self) -> int:
        return self._pool.size()

    def __getitem__(self, indices: Iterable[SupportsIndex] | SupportsIndex) -> Pages:
        """Takes one integer or any number, of any type. Each is from 0 to `len(pool) - 1`."""
        with _as_array(indices) as view:
            return Pages(self._pool.pages(view, view.format.islower()), self._loan)

    def __repr__(self) -> str:
        return f"<stile.PagePool of {self._pool.size()} pages>"


def _size(name: str, value: int, least: int = 1) -> int:
    if not least <= (number := operator.index(value)) < 1 << 64:
        raise InvalidArgument(f"{name} must be from {least} to 2**64 - 1, not {number}")
    return number


def _as_array(indices: Any) -> memoryview:
    if getattr(indices, "ndim", 1) > 1:
        raise TypeError("indices must have one dimension; flatten them")
    if getattr(indices, "ndim", 1) == 0 or isinstance(indices, int):
        indices = [indices.item() if hasattr(indices, "item") else indices]
    if _core.has_buffer(indices) and lends_buffer(indices):
        view = memoryview(indices)
        if view.ndim == 1 and view.format.lstrip(_NATIVE_ORDER) in _INTEGER_FORMATS:
            return view
    numbers = array.array("q")
    for chunk in chunks(indices):
        refuse_mask(chunk)
        try:
            numbers.extend(chunk)
        except OverflowError:
            raise InvalidArgument("an index is not in the pool, nor within 63 bits") from None
    return memoryview(numbers)


def refuse_mask(numbers: Sequence[object]) -> None:
    """Its elements would pass for 0 and 1."""
    if numbers and "bool" in str(getattr(numbers[0], "dtype", type(numbers[0]))):
        raise TypeError("indices and offsets must be integers, and not a mask")


def chunks(indices: Any) -> Iterator[list[int]]:
    if hasattr(indices, "tolist"):  # A tensor gives up its numbers much faster that way.
        return (indices[at:][:_CHUNK].tolist() for at in range(0, len(indices), _CHUNK))
    each = iter(indices)
    return iter(lambda: list(itertools.islice(each, _CHUNK)), [])
