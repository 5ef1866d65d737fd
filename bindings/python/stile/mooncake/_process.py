"""What an engine knows of one process's memory, and how it asks."""

from __future__ import annotations

import contextlib
import math
import struct
import time
from typing import NamedTuple

from .. import NotFound, _core, _waiting
from ._search import Found

# A transfer may be meant for a registration that is made this long after it was asked for.
_GRACE_S = 0.5
# A peer that was paused understates ages until it has caught up, so it is asked again for a while.
_CATCH_UP_S, _AGE_PAUSE_S = 0.5, 0.05
_FIRST_READ_BYTES = 128 * _core.ROW_BYTES
_AGES = struct.Struct(f"<{_core.AGES_BYTES // 4}I")


class Request(NamedTuple):
    write: bool
    local: list[int]
    remote: list[int]
    sizes: list[int]
    began_at: float


class Process:
    """One that has had a name. Its link carries the transfers: see core/mooncake/link.hpp."""

    def __init__(self, engine: _core.Engine, link: _core.Link, found: Found, found_at: float):
        self.link = link
        self.table = found.table
        self.found_at = found_at
        self.ever_registered = link.ever_registered
        # What those before it had. Callers may still mean them, until one has heard of the restart.
        self.inherited: _core.Ranges | None = None
        self._engine = engine

    def ask_edition(self) -> _core.Transfer:
        return self._engine.ask(self.link, 0, _core.EDITION_BYTES)

    def had(self, request: Request) -> bool:
        """Whether the request names any address that this process has been seen to register."""
        return self.ever_registered.first_among(request.remote, request.sizes) is not None

    def read_table(self, asked_edition: _core.Transfer) -> _core.TableCopy:
        """It has every buffer that was registered throughout the call."""
        copy = _core.TableCopy(_answer(asked_edition))
        start, size_bytes, more = _core.EDITION_BYTES, _FIRST_READ_BYTES, True
        while more and (size_bytes := min(size_bytes, _core.AGES_AT - start)):
            rows = self._engine.ask(self.link, start, size_bytes)
            _waiting.block(rows.wait, None)
            more = copy.add_rows(rows)
            start, size_bytes = start + size_bytes, 4 * size_bytes
        copy.read_at = time.monotonic()
        self.ever_registered.add_table(copy)
        self._engine.keep_copy(self.link, copy)
        return copy

    def bind(self, asked_edition: _core.Transfer, request: Request) -> _core.Transfer:
        """Raises NotFound unless every remote byte is registered, and was when the call began."""
        edition, transfer = _answer(asked_edition), None
        copy = self._engine.kept_copy(self.link)
        if copy is not None and copy.edition == edition:
            with contextlib.suppress(NotFound):
                transfer = _core.Transfer(self.link, copy, *request[:4])
        if copy is None or transfer is None:
            copy = self.read_table(asked_edition)
            transfer = _core.Transfer(self.link, copy, *request[:4])
        if copy.read_at > request.began_at + _GRACE_S and not self._is_old_enough(copy, request):
            raise NotFound("the call was held up, and that memory may have been registered since")
        return transfer

    def _is_old_enough(self, copy: _core.TableCopy, request: Request) -> bool:
        """True only if one answer proves it, however long that or its question was held up.

        Whatever was k steps old when the peer answered was made at least k steps before the answer
        arrived. So k is counted from the end of the grace up to the arrival, and rounded up.
        """
        if self.table.size_bytes < _core.AGES_AT + _core.AGES_BYTES:  # An older engine.
            return False
        give_up_at = math.inf
        while time.monotonic() < give_up_at:
            asked = self._engine.ask(self.link, _core.AGES_AT, _core.AGES_BYTES)
            counts = _AGES.unpack(_answer(asked))
            arrived_at = time.monotonic()
            steps = math.ceil((arrived_at - request.began_at - _GRACE_S) / _core.AGE_STEP_S)
            if steps >= len(counts):  # The peer does not remember so far back.
                return False
            if not copy.uses_serials(request.remote, request.sizes, counts[steps], counts[0]):
                return True
            give_up_at = min(give_up_at, arrived_at + _CATCH_UP_S)
            time.sleep(_AGE_PAUSE_S)
        return False


def _answer(question: _core.Transfer) -> bytes:
    _waiting.block(question.wait, None)
    return question.result()
