"""Where an engine asks for its managed buffers to be mapped.

Senders refuse every address that a dead process of this name had. So an engine keeps to a small
stretch, at a random place in 48 TiB that the kernel leaves alone. The kernel's own choice is within
1 TiB, or always the same. These are only hints, so a race or an interrupt does no harm.
"""

import bisect
import mmap
import os

_FIRST, _CHOICE_BYTES, _END = 32 << 40, 48 << 40, 84 << 40


class Places:
    def __init__(self) -> None:
        start = _FIRST + int.from_bytes(os.urandom(8)) * mmap.PAGESIZE % _CHOICE_BYTES
        self._gaps = [(start, _END)]

    def take(self, size_bytes: int) -> int:
        """The lowest that fits, or 0."""
        size_bytes = _in_pages(size_bytes)
        for at, (start, end) in enumerate(self._gaps):
            if (rest := start + size_bytes) <= end:
                self._gaps[at : at + 1] = [(rest, end)] if rest < end else []
                return start
        return 0

    def give_back(self, start: int, size_bytes: int) -> None:
        end = start + _in_pages(size_bytes)
        if not _FIRST <= start < end <= _END:
            return
        first = last = bisect.bisect(self._gaps, (start, end))
        for low, high in self._gaps[max(first - 1, 0) : last + 1]:
            if high == start:
                first, start = first - 1, low
            elif low == end:
                last, end = last + 1, high
        self._gaps[first:last] = [(start, end)]


def _in_pages(size_bytes: int) -> int:
    return size_bytes + -size_bytes % mmap.PAGESIZE
