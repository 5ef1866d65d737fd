"""What the clients and the driver share besides Stile: records, mail and mapped memory."""

import json
import mmap
import os
import time
from pathlib import Path

import numpy as np

PAGE_BYTES, PAGES = 16 << 10, 12288
PAGE_WORDS = PAGE_BYTES // 8
GUARD_PAGE = 0  # Never granted.
SLICES = {"offset_bytes": 512, "size_bytes": 512, "stride_bytes": 2048, "count": 8}
MOST_LIVES, RING_SLOTS, SLOT_WORDS = 256, 64, 1024
BLOCK_WORDS = 48 << 10  # Of an inbox's slot.

# The lowest byte of a word is its mark. Each attempt at a request writes its number there.
BLANK, SOURCE, SCRIBBLE, PAINT, FOREIGN = 0, 253, 254, 255, -1


def pattern(request: int, pages: int, mark: int) -> np.ndarray:
    """Each word names its request and its place, so one that goes astray is FOREIGN."""
    first = request << 32 | mark
    words = np.arange(first, first + (pages * PAGE_WORDS << 8), 1 << 8, dtype=np.int64)
    return words.reshape(pages, PAGE_WORDS)


def marks(request: int, pages: np.ndarray) -> list[tuple[int, int]]:
    """How many words have each mark."""
    found = (pages ^ pattern(request, len(pages), BLANK)).ravel()
    if found.size and 0 <= found[0] <= PAINT and (found == found[0]).all():
        return [(int(found[0]), found.size)]
    counts = np.bincount(np.where(found >> 8, FOREIGN, found) + 1)
    return [(int(at) - 1, int(counts[at])) for at in np.flatnonzero(counts)]


def _mapped(path: Path, *shape: int) -> np.ndarray:
    with open(path, "a+b") as file:
        file.truncate(8 * int(np.prod(shape)))
        return np.frombuffer(mmap.mmap(file.fileno(), 0), np.int64).reshape(shape)


def pool(scratch: Path, life: int) -> np.ndarray:
    """A process's pages. Its peers map them too, only to look, and they outlast it."""
    return _mapped(scratch / f"pool-{life}", PAGES, PAGE_WORDS)


def rings(scratch: Path, life: int) -> np.ndarray:
    """For each sender, the slots that it writes before each notification of its stream."""
    return _mapped(scratch / f"rings-{life}", MOST_LIVES, RING_SLOTS, SLOT_WORDS)


def stamps(scratch: Path, life: int) -> np.ndarray:
    """For each slot of those on a device: when the driver was given its last copy, in ns."""
    return _mapped(scratch / f"stamps-{life}", MOST_LIVES, RING_SLOTS)


def append(path: Path, kind: str, **fields: object) -> None:
    """One write, so that writers do not mix and a kill loses nothing that was recorded."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    line = json.dumps({"kind": kind, "at": time.monotonic(), **fields})
    os.write(descriptor, f"{line}\n".encode())
    os.close(descriptor)


def mail(scratch: Path, to: int, kind: str, **fields: object) -> None:
    append(scratch / f"mail-{to}", kind, **fields)


class Reader:
    def __init__(self, path: Path):
        path.touch()
        self._path, self._offset = path, 0

    def news(self) -> list[dict]:
        with open(self._path, "rb") as file:
            file.seek(self._offset)
            *lines, _ = file.read().split(b"\n")
        self._offset += sum(len(line) + 1 for line in lines)
        return [json.loads(line) for line in lines]
