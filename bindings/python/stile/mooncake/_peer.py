"""From a peer's name to the process that has it.

What is known of memory belongs to the process that was reached. A name only leads to one. Nothing
here takes a lock or changes anything in more than one step, so a call may be interrupted or
entered again anywhere.
"""

from __future__ import annotations

import contextlib
import time

from .. import (
    Cancelled,
    Error,
    Node,
    NotFound,
    PeerFailed,
    PeerRestarted,
    Rejected,
    _core,
    _waiting,
)
from . import _search
from ._process import Process, Question, Request

# A process that has not answered by now may have gone, so its name is looked up as well.
_SLOW_S = 1
# For so long, the process that had the name is not preferred to whichever has it now.
_PATIENCE_S = 0.5


class Peer:
    """Whichever process has a name. Any thread may use it."""

    def __init__(self, node: Node, engine: _core.Engine, name: str, in_etcd: bool, timeout_s: int):
        self.used_at = time.monotonic()
        self._engine = engine
        self._name = name
        self._in_etcd = in_etcd
        self._node = node
        self._timeout_s = timeout_s
        self._process: Process | None = None
        self._search: _search.Search[_search.Found] | None = None

    def bind(self, request: Request) -> _core.Transfer:
        """Waits until it knows the keys: for one round trip, if nothing has changed."""
        known = self._process
        # Taken first: a probe that another thread makes meanwhile does not speak for this call.
        forbidden = known.inherited if known else ()
        process, transfer = self._bind(known, request)
        if process is not known:
            forbidden += process.inherited + ((known.ever_registered,) if known else ())
        for ranges in forbidden:
            if (address := ranges.first_among(request.spans)) is not None:
                raise PeerRestarted(
                    f"peer {self._name} has restarted, and address {address:#x} may be meant for "
                    "the process that has gone; give up on what was sent to that one, and then "
                    "call send_probe()"
                )
        return transfer

    def probe(self) -> _core.TableCopy:
        """Asks what is registered now. From here on, addresses mean the process that answered."""
        process, asked = self._ask_holder(self._reach(self._process))
        copy = process.read_table(asked)
        process.inherited = ()
        return copy

    def _bind(self, known: Process | None, request: Request) -> tuple[Process, _core.Transfer]:
        if known is None or known.record.is_lost:
            process = self._reach(known)
        elif not _waiting.block((asked := known.ask_edition(request.write)).transfer.wait, _SLOW_S):
            process = self._reach(known, asked, only_known=known.had(request))
        else:
            if self._has_its_name(known, asked):
                with contextlib.suppress(NotFound, Rejected, PeerRestarted, Cancelled):
                    return known, known.bind(asked, request)
            process = self._reach(known)  # An address that it lacks may be a successor's.
        process, asked = self._ask_holder(process, request.write)
        return process, process.bind(asked, request)

    def _ask_holder(self, process: Process, for_write: bool = False) -> tuple[Process, Question]:
        """Its lease may have run out since it was reached, if either end has been paused."""
        if self._is_leased(process, asked := process.ask_edition(for_write)):
            return process, asked
        process = self._reach(process)
        if self._is_leased(process, asked := process.ask_edition(for_write)):
            return process, asked
        raise PeerRestarted(f"the process that was found as {self._name} may have lost that name")

    def _look(self) -> _search.Found:
        return _search.look(self._node, self._engine, self._name, self._in_etcd)

    def _reach(
        self, known: Process | None, slow: Question | None = None, only_known: bool = False
    ) -> Process:
        """A search gives up after two seconds. With no process to wait for, another follows."""
        give_up_at = time.monotonic() + self._timeout_s
        while True:
            try:
                return self._search_once(known, slow, only_known)
            except PeerFailed as error:
                if known or not _search.was_silence(error) or time.monotonic() >= give_up_at:
                    raise

    def _search_once(
        self, known: Process | None, slow: Question | None, only_known: bool
    ) -> Process:
        """Tries the name and the known process side by side.

        The process may have gone, and its successor be on other ports. Or it may be well, while
        etcd is away, or the one lane is down whose port is in its name. `slow` is a question that
        it has been asked already. With `only_known`, no successor would be of any use.
        """
        search = self._search
        if search is None or not search.can_be_shared():
            search = self._search = _search.Search(self._look, search)
        asked = slow or (known.ask_edition() if known else None)

        patient_until = time.monotonic() + (0 if slow else _PATIENCE_S)
        has_its_name = None
        for pause_s in _search.pauses():
            if search.finished:
                break
            if known and asked and has_its_name is None and asked.transfer.wait(0):
                has_its_name = self._has_its_name(known, asked)
            if known and has_its_name and time.monotonic() >= patient_until:
                return known
            if only_known and asked and isinstance(asked.transfer.error(), PeerFailed):
                asked.transfer.result()
            time.sleep(pause_s)
        try:
            return self._adopt(search.result(), search.began_at or 0)
        except Error:
            if known and asked and has_its_name is None:
                _waiting.block(asked.transfer.wait, None)
                has_its_name = self._has_its_name(known, asked)
            if known and has_its_name:
                return known
            raise

    def _has_its_name(self, process: Process, asked: Question) -> bool:
        """Once the question is done: whether it answered, and may be sent a transfer now."""
        return not asked.transfer.error() and self._is_leased(process, asked)

    def _is_leased(self, process: Process, asked: Question) -> bool:
        """Waits for the answer. A name that is not in etcd is a socket, and needs no lease."""
        if process.standing is None:
            return True
        answer = process.hear(asked).standing_and_clock
        return self._engine.may_begin(self._name, process.standing, asked.asked_at, answer)

    def _adopt(self, found: _search.Found, found_at: float) -> Process:
        """The process that has the name, by this search or by a later one."""
        while True:
            last = self._process
            if last is not None and last.found_at > found_at:
                return last
            found.record.found_at(found.address.text)
            if last is not None and last.table == found.table:
                return last
            process = Process(self._engine, found, found_at)
            if last is not None:
                older = _core.Ranges()
                for ranges in last.inherited:
                    older.add_ranges(ranges)
                # Not a copy, since another thread may be just about to add to it.
                process.inherited = older, last.ever_registered
            if self._process is last:
                self._process = process
                return process
