"""Asking etcd who has a name, for a transfer that must not depend on the answer."""

from __future__ import annotations

import functools
import time
from collections.abc import Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

from .. import Address, Error, NotFound, Registry, SystemFailure, _work
from ._search import Search, pauses
from ._watch import Clocks, Watch

PATIENCE_S = 0.5
# A registry gives a member that hangs two seconds. So after this long, each is asked by itself.
_ASK_ALL_AFTER_S = 0.1
# During an exit, etcd is not asked again for so long once it has kept a caller waiting.
_REST_S = 2
# In the message of a request that this process had no means to make.
_SHORTAGES = "no descriptor to spare", "cannot start a thread"


class Vacant:
    """Etcd's answer if nobody has the name."""


class Contact(NamedTuple):
    """What an engine's own claim shows of etcd: see core/mooncake/etcd_contact.hpp."""

    answered_at: float
    steady_at: float
    is_silent: bool
    is_settled: bool


class Etcd:
    """Any thread may use it. Once etcd has kept one caller waiting, others do not wait for it."""

    def __init__(self, members: Sequence[str]):
        self.registry = Registry(members)
        self.watch = Watch(self.registry)
        self.clocks = Clocks()
        self._members = [Registry([member]) for member in members if len(members) > 1]
        self._overdue: list[Search[Address]] = []
        self._latest: WeakValueDictionary[tuple[Registry, str], Search[Address]]
        self._latest = WeakValueDictionary()
        self._hasty = Registry(members, timeout=PATIENCE_S)
        self._rest_until = 0.0

    def reach(self, name: str) -> Registry:
        """One that has just found the name. It raises if nobody has that, or no member says.

        It is for a search's own thread, and takes little longer than one member is given.
        """
        if not self._members:
            self.registry.find(name)
            return self.registry
        registries, searches = [self.registry], _ask([self.registry], name)
        if not searches[0].wait(PATIENCE_S):
            # Not the first, even if it answers: `connect` shares its time among all the members.
            registries, searches = self._members, _ask(self._members, name)
        for pause_s in pauses():
            are_over = all(search.finished for search in searches)
            for registry, search in zip(registries, searches, strict=True):
                if _was_answered(search):
                    search.result()
                    return registry
            if are_over:
                break
            time.sleep(pause_s)
        searches[-1].result()
        return registries[-1]

    def holder(self, name: str) -> Address | Vacant | None:
        """None if etcd does not say in time. It raises if this process has no means to ask."""
        if _work.is_exiting():
            return self._holder_with_no_thread(name)
        if _are_unanswered(overdue := self._overdue):
            if not all(search.finished for search in overdue):
                return None
            if time.monotonic() < max(search.ended_at for search in overdue) + PATIENCE_S:
                self._overdue = self._share(self._members or [self.registry], name)
                return None
        searches, others, waited_s = self._share([self.registry], name), self._members, 0.0
        for pause_s in pauses():  # Only these count, since we may be stopped meanwhile ourselves.
            are_over = all(search.finished for search in searches)
            for search in filter(_was_answered, searches):
                try:
                    return search.result()
                except Error:
                    return Vacant()
            if are_over and not _were_never_made(searches):
                break
            if are_over and waited_s < PATIENCE_S:
                searches, others = self._share([self.registry], name), self._members
            elif waited_s >= PATIENCE_S:
                if not _were_never_made(last := searches[1:] or searches):
                    self._overdue = last
                elif not _are_unanswered(self._overdue):
                    return last[0].result()
                break
            elif waited_s >= _ASK_ALL_AFTER_S:
                searches, others = searches + self._share(others, name), []
            time.sleep(pause_s)
            waited_s += pause_s
        return None

    def _share(self, registries: Sequence[Registry], name: str) -> list[Search[Address]]:
        """Each request takes descriptors, so callers that come together make one."""
        searches = []
        for registry in registries:
            search = self._latest.get((registry, name))
            if search is None or not search.can_be_shared():
                search = Search(functools.partial(registry.find, name), search)
                self._latest[registry, name] = search
            searches.append(search)
        return searches

    def _holder_with_no_thread(self, name: str) -> Address | Vacant | None:
        if (began_at := time.monotonic()) < self._rest_until:
            return None
        try:
            return self._hasty.find(name)
        except NotFound:
            return Vacant()
        except Error as error:
            if _is_a_shortage(error):
                raise
            if (now := time.monotonic()) > began_at + PATIENCE_S / 2:
                self._rest_until = now + _REST_S
            return None


def _ask(registries: Sequence[Registry], name: str) -> list[Search[Address]]:
    return [Search(functools.partial(registry.find, name), None) for registry in registries]


def _was_answered(search: Search[Address]) -> bool:
    return search.finished and not isinstance(search.error, SystemFailure)


def _are_unanswered(searches: list[Search[Address]]) -> bool:
    return not _were_never_made(searches) and not any(map(_was_answered, searches))


def _were_never_made(searches: list[Search[Address]]) -> bool:
    return all(search.finished and _is_a_shortage(search.error) for search in searches)


def _is_a_shortage(error: Exception) -> bool:
    return isinstance(error, SystemFailure) and any(words in str(error) for words in _SHORTAGES)
