"""Asking etcd who has a name, for a transfer that must not depend on the answer."""

from __future__ import annotations

import functools
import time

from .. import Address, Error, Registry, SystemFailure
from ._search import Search, pauses

PATIENCE_S = 0.5


class Etcd:
    """Any thread may use it. Once etcd has kept one caller waiting, others do not wait for it."""

    def __init__(self, registry: Registry):
        self.registry = registry
        self._overdue: Search[Address] | None = None

    def holder(self, name: str) -> Address | None:
        """None if nobody has the name, or etcd does not say in time."""
        find = functools.partial(self.registry.find, name)
        if (overdue := self._overdue) is not None:
            if not overdue.finished:
                return None
            if _has_just_failed(overdue):
                self._overdue = Search(find, None)
                return None
        search, waited_s = Search(find, None), 0.0
        for pause_s in pauses():  # Only these count, since we may be stopped meanwhile ourselves.
            if search.finished:
                break
            if waited_s >= PATIENCE_S:
                self._overdue = search
                return None
            time.sleep(pause_s)
            waited_s += pause_s
        try:
            return search.result()
        except Error:
            return None


def _has_just_failed(search: Search[Address]) -> bool:
    is_recent = time.monotonic() < search.ended_at + PATIENCE_S
    return is_recent and isinstance(search.error, SystemFailure)
