"""What an engine knows of one process's memory, and how it asks."""

from __future__ import annotations

import contextlib
from typing import NamedTuple

from .. import NotFound, _core
from . import _clock
from ._search import Found
from ._steps import Steps, until_done

# A registration that cannot be told from the call's own moment is taken to be meant, after so many
# more readings of the peer's clock, and unless it may be later than the call by more than this.
_MORE_READINGS, _MOST_DOUBT_S = 2, 0.5
# At a peer with no raw clock. Less would fail first contacts, whose lookups take time.
_MOST_SLEWED_DOUBT_S = 0.1
_FIRST_READ_BYTES = 128 * _core.ROW_BYTES
_NANOSECOND = 1e-9


class Request(NamedTuple):
    write: bool
    spans: _core.Spans
    began_at: float  # By _clock.unslewed().
    # As they were then: a probe that is made meanwhile does not speak for this call.
    known: Process | None
    awaited_probe: bool


class Question(NamedTuple):
    """For the table's edition, the peer's standing if it has a name in etcd, and its clock."""

    transfer: _core.Transfer
    asked_at: float  # By _clock.now(), as name leases are.
    asked_at_unslewed: float


class Answer(NamedTuple):
    edition: bytes
    standing_and_clock: bytes


class Process:
    """One that has had a name."""

    def __init__(self, engine: _core.Engine, found: Found, found_at: float):
        self.record = found.record
        self.table = found.table
        self.standing = found.standing
        self.found_at = found_at
        # Another has had its name. Callers may still mean that one, until they say otherwise.
        self.awaits_probe = found.is_successor
        self._engine = engine
        self._times, self._has_raw_clock = found.times, found.has_raw_clock
        self._clock: _clock.PeerClock | None = None

    def ask_edition(self, for_write: bool = False) -> Question:
        """With `for_write` it takes the write's ticket too, which saves that a round trip."""
        parts = [(self.table.key, 0, _core.EDITION_BYTES)]
        if self.standing is not None:
            parts.append((self.standing, 0, _core.STANDING_BYTES))
            parts.append((_core.CLOCK_KEY, 0, _core.TIME_BYTES))
        offset = _core.TIME_BYTES if self._has_raw_clock else 0
        parts.append((_core.CLOCK_KEY, offset, _core.TIME_BYTES))
        asked_at = _clock.now(), _clock.unslewed()
        return Question(self._engine.ask(self.record, parts, for_write), *asked_at)

    def hear(self, question: Question) -> Answer:
        """Once the question is done. It learns what it can of the peer's clock."""
        answer = question.transfer.result()
        reading = int.from_bytes(answer[-_core.TIME_BYTES :], "little") * _NANOSECOND
        new = _clock.PeerClock.read(question.asked_at_unslewed, reading, _clock.unslewed())
        self._clock = (self._clock or new).improved_by(new) or new
        return Answer(answer[: _core.EDITION_BYTES], answer[_core.EDITION_BYTES : -_core.TIME_BYTES])

    def read_table(self, question: Question) -> Steps[_core.TableCopy]:
        """It has every buffer that was registered throughout the call."""
        yield from until_done(question.transfer)
        copy = _core.TableCopy(self.hear(question).edition)
        start, size_bytes, more = _core.EDITION_BYTES, _FIRST_READ_BYTES, True
        while more and (size_bytes := min(size_bytes, _core.TABLE_BYTES - start)):
            more = copy.add_rows((yield from self._read(self.table.key, start, size_bytes)))
            start, size_bytes = start + size_bytes, 4 * size_bytes
        copy.read_at = _clock.unslewed()
        if copy.rows:
            size_bytes = copy.rows * _core.TIME_BYTES
            copy.set_times((yield from self._read(self._times.key, 0, size_bytes)))
        self.record.keep_copy(copy)
        return copy

    def bind(self, question: Question, request: Request) -> Steps[_core.Transfer]:
        """Raises NotFound unless every remote byte is registered, and was when the call began."""
        yield from until_done(question.transfer)
        edition, transfer = self.hear(question).edition, None
        copy = self._engine.kept_copy(self.record)
        if copy is not None and copy.edition == edition:
            with contextlib.suppress(NotFound):
                transfer = _core.Transfer(self.record, copy, request.write, request.spans)
        if copy is None or transfer is None:
            copy = yield from self.read_table(question)
            transfer = _core.Transfer(self.record, copy, request.write, request.spans)
        if copy.read_at > request.began_at and not (yield from self._is_old_enough(copy, request)):
            raise NotFound("that memory was registered after the call began, or may have been")
        transfer.take_ticket(question.transfer)
        return transfer

    def _is_old_enough(self, copy: _core.TableCopy, request: Request) -> Steps[bool]:
        """False if any round trip shows that a buffer was registered after the call began.

        None can show it of one that was registered sooner after the call than a message takes to
        get there. It might as well have been registered just before, with the clocks set otherwise.
        """
        assert self._clock is not None  # An answer has been heard.
        made_at = copy.newest_among(request.spans) * _NANOSECOND
        least, most = (bound.at(request.began_at) for bound in self._clock)
        for _ in range(_MORE_READINGS):
            if least < made_at <= most:
                yield from until_done((question := self.ask_edition()).transfer)
                self.hear(question)
                least, most = (bound.at(request.began_at) for bound in self._clock)
        if not self._has_raw_clock:
            most = min(most, self._clock.least_if_slewed(request.began_at) + _MOST_SLEWED_DOUBT_S)
        return made_at <= min(most, least + _MOST_DOUBT_S)

    def _read(self, key: int, offset: int, size_bytes: int) -> Steps[_core.Transfer]:
        transfer = self._engine.ask(self.record, [(key, offset, size_bytes)], False)
        yield from until_done(transfer)
        return transfer
