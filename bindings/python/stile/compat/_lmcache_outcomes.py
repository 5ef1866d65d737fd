"""In both PD backends of LMCache, prefill tells decode how each WRITE has ended.

A WRITE that succeeds brings its own notification. One that has failed can no longer land, and its
sender says so as soon as decode can be reached.
"""

import array
import collections
import itertools
from collections.abc import Iterator, Sequence
from typing import Any

# Either mark is followed by the WRITE's slots, and then by its number, which is no slot's.
_WRITTEN, _FAILED = b"stile-pd", b"stile-failed-pd"
_SLOTS_FOR_A_WRITE = 500  # So that they fit a notification that goes with the WRITE.
_FIRST_NUMBER = 1 << 63
_NUMBERS_KEPT = 1024
_Write = tuple[Any, dict[str, Any]]  # The arguments for the channel: chunks, and where they go.


class Teller:
    """Prefill's end."""

    def __init__(self, channel: Any):
        self._channel, self._numbers = channel, itertools.count(_FIRST_NUMBER)
        prepare = channel.nixl_agent.make_prepped_xfer

        def make_prepped_xfer(kind: str, ours: Any, pages: Any, theirs: Any, words: Any) -> Any:
            if kind != "WRITE":
                return prepare(kind, ours, pages, theirs, words)
            return prepare(kind, ours, pages, theirs, words[:-1], _note(_WRITTEN, words))

        channel.nixl_agent.make_prepped_xfer = make_prepped_xfer

    def split(self, chunks: Any, spec: dict[str, Any]) -> list[_Write]:
        writes = []
        for first in range(0, len(chunks), _SLOTS_FOR_A_WRITE):
            part = slice(first, first + _SLOTS_FOR_A_WRITE)
            words = [*spec["remote_indexes"][part], next(self._numbers)]
            writes.append((chunks[part], spec | {"remote_indexes": words}))
        return writes

    def tell_of_failure(self, writes: list[_Write]) -> None:
        for _, spec in writes:
            decode = self._channel.remote_xfer_handlers_dict[spec["receiver_id"]]._owner
            self._channel.nixl_agent.send_notif(decode, _note(_FAILED, spec["remote_indexes"]))


class _Ends:
    """One sender's. A WRITE that failed may have arrived, and its slots be another's by now."""

    def __init__(self) -> None:
        self._latest: collections.deque[int] = collections.deque()
        self._forgotten = 0

    def add(self, number: int, *, arrived: bool) -> bool:
        """Whether this is the first word of that WRITE."""
        if number in self._latest or (not arrived and number <= self._forgotten):
            return False
        self._latest.append(number)
        if len(self._latest) > _NUMBERS_KEPT:
            self._forgotten = max(self._forgotten, self._latest.popleft())
        return True


class Listener:
    """Decode's end."""

    def __init__(self, agent: Any):
        self._agent = agent
        self._ends: dict[str, _Ends] = collections.defaultdict(_Ends)

    def ended(self) -> Iterator[tuple[Sequence[int], bool]]:
        """The slots of each WRITE that has ended, at most once, and whether it has arrived."""
        for sender, notes in self._agent.get_new_notifs().items():
            for note in notes:
                arrived = note.startswith(_WRITTEN)
                if arrived or note.startswith(_FAILED):
                    *slots, number = array.array("Q", note[len(_WRITTEN if arrived else _FAILED) :])
                    if self._ends[sender].add(number, arrived=arrived):
                        yield slots, arrived


def _note(mark: bytes, words: Sequence[int]) -> bytes:
    return mark + array.array("Q", words).tobytes()
