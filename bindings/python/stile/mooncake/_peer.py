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
    Address,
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
from . import _clock, _search
from ._etcd import PATIENCE_S, Contact, Etcd
from ._process import Answer, Process, Question, Request

# A process that has not answered by now may have gone, so its name is looked up as well.
_SLOW_S = 1
# A successor's `initialize` outlasts its claim by so long. Until then it has no memory.
_STARTING_S = 2
# If etcd's last answer came within so long of that claim, our next request was made in that time.
_UNWATCHED_S = 0.5
# Etcd may come back from a backup. Within so long, each name's holder has taken it back.
_RECOVERY_S = 3
# The same, if the outage was too short to hold up a request.
_TWO_RENEWALS_S = 2


class Peer:
    """Whichever process has a name. Any thread may use it."""

    def __init__(self, node: Node, engine: _core.Engine, name: str, etcd: Etcd | None):
        self.used_at = time.monotonic()
        self._engine = engine
        self._name = name
        self._etcd = etcd
        self._node = node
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
            if (address := ranges.first_among(request.remote, request.sizes)) is not None:
                raise PeerRestarted(
                    f"peer {self._name} has restarted, and address {address:#x} may be meant for "
                    "the process that has gone; give up on what was sent to that one, and then "
                    "call send_probe()"
                )
        return transfer

    def probe(self) -> _core.TableCopy:
        """Asks what is registered now. From here on, addresses mean the process that answered."""
        process = self._reach(self._process)
        copy = process.read_table(self._ask_holder(process))
        process.inherited = ()
        return copy

    def _bind(self, known: Process | None, request: Request) -> tuple[Process, _core.Transfer]:
        if known is None or known.link.is_lost():
            process = self._reach(known, request)
        elif not _waiting.block((asked := known.ask_edition()).transfer.wait, _SLOW_S):
            process = self._reach(known, request, asked, only_known=known.had(request))
        else:
            if self._has_its_name(known, asked, request):
                with contextlib.suppress(NotFound, Rejected, PeerRestarted, Cancelled):
                    return known, known.bind(asked, request)
            process = self._reach(known, request)  # An address that it lacks may be a successor's.
        return process, process.bind(self._ask_holder(process), request)

    def _ask_holder(self, process: Process) -> Question:
        """Raises if it knows better than etcd, which may have been restored from a backup."""
        asked = process.ask_edition()
        if self._etcd is not None and process.hear(asked).ousted:
            raise PeerRestarted(f"the process that was found as {self._name} has lost that name")
        return asked

    def _look(self) -> _search.Found:
        """Just after an outage of etcd, a name may lead to a process that has lost it unawares.

        We may have missed that outage. But such a process has gone long without a renewal.
        """
        is_settled = self._etcd is None or self._contact().is_settled
        found, is_overdue = self._look_now()
        if found.times is None or (is_settled and not is_overdue):
            return found  # For an older engine, a wait would be a failure.
        end = time.monotonic() + _RECOVERY_S
        if is_overdue:
            time.sleep(_TWO_RENEWALS_S)
        for pause_s in _search.pauses():
            if self._contact().is_settled or time.monotonic() >= end:
                break
            time.sleep(pause_s)
        return self._look_now()[0]

    def _look_now(self) -> tuple[_search.Found, bool]:
        """With whether that process is overdue."""
        registry = self._etcd.reach(self._name) if self._etcd else None
        needs_link = (known := self._process) is None or known.link.is_lost()
        found = _search.look(self._node, self._engine, registry, self._name, needs_link)
        takes_over = known is not None and known.table != found.table
        if registry is None or (found.times is None and not takes_over):
            return found, False
        self._engine.found_at(found.link, found.address.text)
        if known is None or takes_over:
            known = Process(self._engine, found._replace(asked_at=-math.inf), 0)
        # If it knows of its loss, it must not take another's place: that one's addresses would be
        # refused.
        asked = self._ask_holder(known)
        return found, _is_overdue(known, asked, known.hear(asked))

    def _reach(
        self,
        known: Process | None,
        request: Request | None = None,
        slow: Question | None = None,
        only_known: bool = False,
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

        # For so long, the process that had the name is not preferred to whichever has it now.
        patient_until = time.monotonic() + (0 if slow else PATIENCE_S)
        has_its_name = None
        for pause_s in _search.pauses():
            if search.finished:
                break
            if known and asked and has_its_name is None and asked.transfer.wait(0):
                has_its_name = self._has_its_name(known, asked, request)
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
                has_its_name = self._has_its_name(known, asked, request)
            elif known and asked and not has_its_name and not asked.transfer.error():
                # Etcd may have been restored with a dead predecessor, and been put right since.
                if _waiting.block((asked := known.ask_edition()).transfer.wait, _SLOW_S):
                    has_its_name = self._has_its_name(known, asked, request)
            if known and has_its_name:
                return known
            raise

    def _has_its_name(self, process: Process, asked: Question, request: Request | None) -> bool:
        """Once the question is done: whether it answered, and nobody knows of a successor.

        A process that has been stopped, or cut off from etcd, cannot know of one. But it does know
        until when there can be none. After that, we ask etcd. If that is silent, the process is
        believed only if it lost etcd no sooner than we did, as when etcd is down for everybody.
        """
        if asked.transfer.error() or (answer := process.hear(asked)).ousted:
            return False
        if answer.safe or self._etcd is None:
            process.replaced = False
            return True
        if request is not None:
            process.hurry(asked, request)
        asked_at, contact, holder = _clock.now(), self._contact(), self._etcd.holder(self._name)
        if isinstance(holder, Address):
            process.replaced = holder != process.address
        if process.replaced:
            return False
        if holder is None:
            if is_excused := self._is_excused(process, asked, answer):
                process.excused_at = asked_at
            return is_excused
        # That may be the word of a backup. If it matters, it is left to a search.
        if not contact.is_settled and _has_missed_renewals(process, answer, contact):
            return False
        if isinstance(holder, Address) and _is_overdue(process, asked, answer):
            return False
        process.vouch_for(asked_at)
        return True

    def _is_excused(self, process: Process, asked: Question, answer: Answer) -> bool:
        """Whether to go on without etcd's word. If etcd is only slow, a search will get that.

        Our own claim tells a slow etcd from a silent one, within three seconds.
        """
        answered_at = self._contact().answered_at
        for pause_s in _search.pauses():
            contact = self._contact()
            if _has_missed_renewals(process, answer, contact):
                break
            if contact.is_silent or asked.asked_at < process.vouched_for_until + _STARTING_S:
                return True
            if contact.answered_at != answered_at:
                break
            time.sleep(pause_s)
        return False

    def _contact(self) -> Contact:
        return Contact(*self._engine.etcd_contact())

    def _adopt(self, found: _search.Found, found_at: float) -> Process:
        """The process that has the name, by this search or by a later one."""
        while True:
            last = self._process
            if last is not None and last.found_at > found_at:
                return last
            self._engine.found_at(found.link, found.address.text)
            if last is not None and last.table == found.table:
                last.address, last.replaced = found.address, False
                last.vouch_for(found.asked_at)
                return last
            process = Process(self._engine, found, found_at)
            if last is not None:
                older = _core.Ranges()
                for ranges in last.inherited:
                    older.add_ranges(ranges)
                # Not a copy, since another thread may be just about to add to it.
                process.inherited = older, last.ever_registered
            if self._etcd is not None and found.times is None:
                self._etcd.watch.add(self._name, process, self._node)
            elif self._etcd is not None:
                self._etcd.clocks.add(process)
            if self._process is last:
                self._process = process
                return process


def _is_overdue(process: Process, asked: Question, answer: Answer) -> bool:
    """It has missed so many renewals that a successor may have started meanwhile.

    Not if it has just been in use through an outage: etcd's return is no reason to stop.
    """
    trusted_until = max(process.vouched_for_until, process.excused_at)
    return answer.has_lapsed and asked.asked_at >= trusted_until + _STARTING_S


def _has_missed_renewals(process: Process, answer: Answer, contact: Contact) -> bool:
    """So many, while etcd was answering us, that it may have been replaced meanwhile."""
    return answer.has_lapsed and contact.steady_at >= process.vouched_for_until + _UNWATCHED_S
