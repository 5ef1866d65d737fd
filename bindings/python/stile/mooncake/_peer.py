"""From a peer's name to the process that has it.

What is known of memory belongs to the process that was reached. A name only leads to one. Nothing
here takes a lock or changes anything in more than one step, so a call may be interrupted or
entered again anywhere.
"""

from __future__ import annotations

import contextlib
import math
import time

from .. import (
    Cancelled,
    Error,
    Node,
    NotFound,
    PeerFailed,
    PeerRestarted,
    Rejected,
    SystemFailure,
    TryAgain,
    _core,
)
from . import _clock, _search
from ._process import Process, Question, Request
from ._steps import Steps, pause, run, until_done

# A process that has not answered by now may have gone, so its name is looked up as well.
_SLOW_S = 1
# For so long, the process that had the name is not preferred to whichever has it now.
_PATIENCE_S = 0.5
# While etcd is away the name's lease is running out, so a silent process gets no longer than this.
_WITHOUT_ETCD_S = 2


class Peer:
    """Whichever process has a name. Any thread may use it."""

    def __init__(self, node: Node, engine: _core.Engine, name: str, in_etcd: bool, timeout_s: int):
        self.used_at = time.monotonic()
        self.is_slow = False  # A call that submits has given up waiting, and none has bound since.
        self._engine = engine
        self._name = name
        self._in_etcd = in_etcd
        self._node = node
        self._timeout_s = timeout_s
        self._process: Process | None = None
        self._search: _search.Search[_search.Found] | None = None

    def request(self, write: bool, spans: _core.Spans, began_at: float) -> Request:
        known = self._process
        return Request(write, spans, began_at, known, known is not None and known.awaits_probe)

    def bind(self, request: Request) -> Steps[_core.Transfer]:
        """Learns the keys: in one round trip, if nothing has changed."""
        known = request.known
        process, transfer = yield from self._bind(known, request)
        self.is_slow = False
        # No sender knows every address that the old process had, so none is safe.
        if request.awaited_probe or (process is not known and (known or process.awaits_probe)):
            raise PeerRestarted(
                f"peer {self._name} has restarted, and this transfer may be meant for the process "
                "that has gone; give up on what was sent to that one, and then call send_probe()"
            )
        return transfer

    def probe(self) -> _core.TableCopy:
        """Asks what is registered now. From here on, addresses mean the process that answered."""
        process, asked = run(self._ask_holder(run(self._reach(self._process))))
        copy = run(process.read_table(asked))
        process.awaits_probe = False
        return copy

    def _bind(
        self, known: Process | None, request: Request
    ) -> Steps[tuple[Process, _core.Transfer]]:
        if known is None or known.record.is_lost:
            process = yield from self._reach(known)
        elif (yield from until_done((asked := known.ask_edition(request.write)).transfer, _SLOW_S)):
            if self._has_its_name(known, asked):
                with contextlib.suppress(NotFound, Rejected, PeerRestarted, Cancelled):
                    return known, (yield from known.bind(asked, request))
            # An address that it lacks may be a successor's.
            process = yield from self._reach(known)
        else:
            process = yield from self._reach(known, asked, only_known=True)
        process, asked = yield from self._ask_holder(process, request.write)
        return process, (yield from process.bind(asked, request))

    def _ask_holder(
        self, process: Process, for_write: bool = False
    ) -> Steps[tuple[Process, Question]]:
        """Its lease may have run out since it was reached, if either end has been paused."""
        yield from until_done((asked := process.ask_edition(for_write)).transfer)
        if self._is_leased(process, asked):
            return process, asked
        process = yield from self._reach(process)
        yield from until_done((asked := process.ask_edition(for_write)).transfer)
        if self._is_leased(process, asked):
            return process, asked
        raise PeerRestarted(f"the process that was found as {self._name} may have lost that name")

    def _look(self) -> _search.Found:
        return _search.look(self._node, self._engine, self._name, self._in_etcd)

    def _reach(
        self, known: Process | None, slow: Question | None = None, only_known: bool = False
    ) -> Steps[Process]:
        """A search gives up after two seconds, so others follow while the peer may come back.

        One that has been silent has yet to renew its name, or even to claim it again. `slow` is a
        question that the known process has been asked already.
        """
        asked = slow or (known.ask_edition() if known else None)
        give_up_at = (asked.asked_at if asked else _clock.now()) + self._timeout_s
        patient_until = time.monotonic() + (0 if slow else _PATIENCE_S)
        was_silent, is_first = False, True
        while True:
            try:
                return (yield from self._search_once(known, asked, patient_until, only_known))
            except (PeerFailed, NotFound, TryAgain) as error:
                if isinstance(error, PeerFailed):
                    was_silent = _search.was_silence(error)
                elif slow and slow.transfer.error() is None:
                    was_silent = True
                failure = asked.transfer.error() if asked else None
                is_final = failure is not None and (only_known or _search.was_silence(failure))
                # A search's own wait for a renewal may have been spent on the end of a silence.
                may_return = was_silent or (is_first and isinstance(error, TryAgain))
                if not may_return or is_final or _clock.now() >= give_up_at:
                    raise
            known, is_first = None if failure else known, False
            asked = known.ask_edition() if known else None

    def _search_once(
        self, known: Process | None, asked: Question | None, patient_until: float, only_known: bool
    ) -> Steps[Process]:
        """Tries the name and the known process side by side.

        The process may have gone, and its successor be on other ports. Or it may be well, while
        etcd is away, or the one lane is down whose port is in its name. `asked` is the question to
        that process. With `only_known`, no successor would be of any use.
        """
        search = self._search
        if search is None or not search.can_be_shared():
            search = self._search = _search.Search(self._look, search)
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
            yield from pause(pause_s)
        try:
            return self._adopt(search.result(), search.began_at or 0)
        except Error as error:
            if known and asked and has_its_name is None:
                is_etcd_away = self._in_etcd and isinstance(error, SystemFailure)
                left_s = asked.asked_at + _WITHOUT_ETCD_S - _clock.now()
                if (yield from until_done(asked.transfer, left_s if is_etcd_away else math.inf)):
                    has_its_name = self._has_its_name(known, asked)
            if known and has_its_name:
                return known
            raise

    def _has_its_name(self, process: Process, asked: Question) -> bool:
        """Once the question is done: whether it answered, and may be sent a transfer now."""
        return not asked.transfer.error() and self._is_leased(process, asked)

    def _is_leased(self, process: Process, asked: Question) -> bool:
        """Once the question is done. A name that is not in etcd is a socket, and needs no lease."""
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
            process.awaits_probe |= last is not None
            if self._process is last:
                self._process = process
                return process
