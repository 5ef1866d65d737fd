"""From a peer's name and raw addresses to a process and its keys.

What is known of memory belongs to the process that was reached, and so does the link that carries
the transfers (core/mooncake/link.hpp). A name only leads to one. Nothing here takes a lock or
changes anything in more than one step, so a call may be interrupted or entered again anywhere.
"""

from __future__ import annotations

import contextlib
import functools
import time
from typing import NamedTuple

from .. import (
    Error,
    Node,
    NotFound,
    OutcomeUnknown,
    PeerRestarted,
    Registry,
    Rejected,
    _core,
    _waiting,
)
from . import _search

# A later answer might speak of a registration made long after the transfer was asked for.
_EDITION_TIMEOUT_S = 0.5
# For so long, the process that had a name is not preferred to whichever has it now.
_NAME_TIMEOUT_S = 0.5
_FIRST_READ_BYTES = 128 * _core.ROW_BYTES
_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.0002, 0.02


class Request(NamedTuple):
    write: bool
    local: list[int]
    remote: list[int]
    sizes: list[int]


class _Copy(NamedTuple):
    """Of a process's table. It has every buffer that was registered while it was being read."""

    table: _core.TableCopy
    edition: bytes = b""
    began_at: float = 0


class _Process:
    """One that has had the name."""

    def __init__(self, engine: _core.Engine, link: _core.Link, table_key: int, found_at: float):
        self.link = link
        self.table_key = table_key
        self.found_at = found_at
        self.copy = _Copy(_core.TableCopy())
        self.ever_registered = _core.Ranges()
        # What those before it had. Callers may still mean them, until one has heard of the restart.
        self.inherited: _core.Ranges | None = None
        self._engine = engine

    def ask_edition(self) -> _core.Transfer:
        return self._engine.ask(self.link, 0, _core.EDITION_BYTES)

    def read_table(self, asked_edition: _core.Transfer) -> _Copy:
        _waiting.block(asked_edition.wait, None)
        fresh = _Copy(_core.TableCopy(), asked_edition.result(), time.monotonic())
        start, size_bytes, more = _core.EDITION_BYTES, _FIRST_READ_BYTES, True
        while more and (size_bytes := min(size_bytes, _core.TABLE_BYTES - start)):
            rows = self._engine.ask(self.link, start, size_bytes)
            _waiting.block(rows.wait, None)
            more = fresh.table.add_rows(rows)
            start, size_bytes = start + size_bytes, 4 * size_bytes
        self.ever_registered.add_table(fresh.table)
        if fresh.began_at >= self.copy.began_at:
            self.copy = fresh
        return fresh

    def bind(self, copy: _Copy, request: Request) -> _core.Transfer:
        """Raises NotFound if that copy lacks one of the remote addresses."""
        return _core.Transfer(self.link, copy.table, *request)


class Peer:
    """Whichever process has a name. Any thread may use it."""

    def __init__(self, node: Node, engine: _core.Engine, name: str, registry: Registry | None):
        self._node = node
        self._engine = engine
        self._name = name
        self._look = functools.partial(_search.look, node, registry, name)
        self._process: _Process | None = None
        self._search: _search.Search | None = None

    def bind(self, request: Request) -> _core.Transfer:
        """Waits until it knows the keys: for one round trip, if nothing has changed."""
        known = self._process
        # Taken first: a probe that another thread makes meanwhile does not speak for this call.
        forbidden = [known.inherited] if known else []
        process, transfer = self._bind(known, request)
        if process is not known:
            forbidden += [process.inherited, known.ever_registered if known else None]
        for ranges in filter(None, forbidden):
            if (address := ranges.first_among(request.remote, request.sizes)) is not None:
                raise PeerRestarted(
                    f"peer {self._name} has restarted, and address {address:#x} may be meant for "
                    "the process that has gone; give up on what was sent to that one, and then "
                    "call send_probe()"
                )
        return transfer

    def probe(self) -> _core.TableCopy:
        """Asks what is registered now. From here on, addresses mean the process that answered."""
        process, copy = self._read_table(self._process, None)
        process.inherited = None
        return copy.table

    def _bind(self, known: _Process | None, request: Request) -> tuple[_Process, _core.Transfer]:
        asked = None
        if known is not None and not known.link.is_lost():
            asked = known.ask_edition()
            answered = _waiting.block(asked.wait, _EDITION_TIMEOUT_S)
            copy = known.copy
            # Without an answer the old keys are used, which at worst are refused.
            with contextlib.suppress(NotFound, Rejected, OutcomeUnknown):
                if asked.result() == copy.edition if answered else not known.link.is_lost():
                    return known, known.bind(copy, request)
        process, copy = self._read_table(known, asked)
        return process, process.bind(copy, request)

    def _read_table(
        self, known: _Process | None, asked: _core.Transfer | None
    ) -> tuple[_Process, _Copy]:
        if known is not None and not known.link.is_lost():
            if asked is None:
                asked = known.ask_edition()
                _waiting.block(asked.wait, _EDITION_TIMEOUT_S)
            if _is_answered(asked):
                with contextlib.suppress(Rejected, OutcomeUnknown):
                    return known, known.read_table(asked)
                asked = None
        process = self._reach(known, asked)
        return process, process.read_table(process.ask_edition())

    def _reach(self, known: _Process | None, asked: _core.Transfer | None) -> _Process:
        """Tries the name and the known process side by side.

        The process may have gone, and its successor be on other ports. Or it may be well, while
        etcd is away, or the one lane is down whose port is in its name.
        """
        search = self._search
        if search is None or not search.can_be_shared():
            search = self._search = _search.Search(self._look, search)
        if known is not None and (asked is None or asked.error()):
            asked = known.ask_edition()

        patient_until, pause_s = time.monotonic() + _NAME_TIMEOUT_S, _SHORTEST_PAUSE_S
        while not search.finished:
            if known and asked and time.monotonic() > patient_until and _is_answered(asked):
                return known
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        try:
            return self._adopt(search.result(), search.began_at or 0)
        except Error:
            if known and asked and _waiting.block(asked.wait, None) and _is_answered(asked):
                return known
            raise

    def _adopt(self, found: _search.Found, found_at: float) -> _Process:
        """The process that has the name, by this search or by a later one."""
        while True:
            last = self._process
            if last is not None and (last.table_key == found.table_key or last.found_at > found_at):
                return last
            link = self._engine.link(self._node._core, found.address.text, found.table_key)
            process = _Process(self._engine, link, found.table_key, found_at)
            if last is not None:
                process.inherited = inherited = _core.Ranges()
                for ranges in filter(None, (last.inherited, last.ever_registered)):
                    inherited.add_ranges(ranges)
            if self._process is last:
                self._process = process
                return process


def _is_answered(question: _core.Transfer) -> bool:
    return question.wait(0) and question.error() is None
