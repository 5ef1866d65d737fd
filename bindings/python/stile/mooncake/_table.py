"""The table from which peers learn which addresses are registered, and under which keys.

It is a read-only region that changes in place, a row at a time, so registering costs the same
however many buffers there are, and a reader never has to start again. A row that changes while it
is read fails its checksum and is left out, which is right: it was coming or going anyway.

Before the rows comes the edition, a count of removals. While it stays the same, every row that a
reader has is still right.
"""

import heapq
import itertools
import mmap
import struct
import zlib
from typing import NamedTuple

from .. import Endpoint, InvalidArgument, Node, RegionHandle, Rights

PUBLISHED_AS = "mooncake.buffers.2"

_EDITION = struct.Struct("<Q")
_FIELDS = struct.Struct("<QQQI")
_ROW_BYTES = _FIELDS.size + 4
_MAX_ROWS = 1 << 20  # Pages that are never touched take no memory.
_FIRST_READ_BYTES = 128 * _ROW_BYTES
_NEVER_USED = bytes(_ROW_BYTES)  # The first such row ends the table.


class Row(NamedTuple):
    address: int
    size_bytes: int
    key: int
    serial: int  # The order of registration.


def _checksum(fields: bytes) -> bytes:
    return zlib.crc32(fields).to_bytes(4, "little")


class Table:
    """This process's own. The caller keeps threads apart."""

    def __init__(self, node: Node):
        self._memory = mmap.mmap(-1, _EDITION.size + _MAX_ROWS * _ROW_BYTES, flags=mmap.MAP_PRIVATE)
        self._rows = memoryview(self._memory)[_EDITION.size :]
        self._editions = itertools.count(1)
        self._row_of: dict[int, int] = {}
        self._vacated: list[int] = []
        self._serials = itertools.count()
        node.publish(PUBLISHED_AS, node.register(self._memory, Rights.READ).handle)

    def require_room(self, rows: int) -> None:
        if len(self._row_of) + rows >= _MAX_ROWS:
            raise InvalidArgument(f"an engine takes fewer than {_MAX_ROWS} buffers")

    def add(self, address: int, handle: RegionHandle) -> None:
        row = heapq.heappop(self._vacated) if self._vacated else len(self._row_of)
        self._row_of[address] = row
        serial = next(self._serials) % (1 << 32)
        fields = _FIELDS.pack(address, handle.size_bytes, handle.key, serial)
        self._rows[row * _ROW_BYTES : (row + 1) * _ROW_BYTES] = fields + _checksum(fields)

    def remove(self, address: int) -> None:
        row = self._row_of.pop(address)
        self._rows[row * _ROW_BYTES + _FIELDS.size] ^= 0xFF  # Spoils the checksum.
        self._memory[: _EDITION.size] = _EDITION.pack(next(self._editions))
        heapq.heappush(self._vacated, row)


def read_edition(endpoint: Endpoint, table: RegionHandle, timeout: float | None = None) -> bytes:
    """A peer's. Rows that are read afterwards are at least as new."""
    edition = bytearray(_EDITION.size)
    endpoint.get(edition, table.at(0)).wait(timeout)
    return bytes(edition)


def read(endpoint: Endpoint, table: RegionHandle) -> list[Row]:
    """A peer's. It has every buffer that was registered throughout the call."""
    rows: list[Row] = []
    size_bytes = table.size_bytes - _EDITION.size
    start, end = 0, min(_FIRST_READ_BYTES, size_bytes)
    while start < end:
        part = bytearray(end - start)
        endpoint.get(part, table.at(_EDITION.size + start)).wait()
        for fields, checksum in struct.iter_unpack(f"{_FIELDS.size}s4s", part):
            if checksum == _checksum(fields):
                rows.append(Row(*_FIELDS.unpack(fields)))
            elif fields + checksum == _NEVER_USED:
                return rows
        start, end = end, min(4 * end, size_bytes)
    return rows
