"""Transfers to one peer by raw address, each of which succeeds or fails by itself.

They share an endpoint, and a copy of the peer's table. A transfer is bound to the registrations at
both ends before its first byte is sent, and never to others. One revoked key fails all that is
outstanding on the endpoint. Puts and gets can be repeated, so after a reset each of those
transfers is tried again alone, where nothing else can fail it.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .. import (
    Address,
    BadKey,
    Cancelled,
    Endpoint,
    Node,
    NotFound,
    Operation,
    OutcomeUnknown,
    PeerFailed,
    RegionHandle,
    Rejected,
    Timeout,
    _core,
)
from . import _table
from ._buffers import Buffers, Holders

# A later answer might speak of a registration made long after the transfer was asked for.
_EDITION_TIMEOUT_S = 0.5


@dataclass(frozen=True, slots=True)
class Request:
    write: bool
    local: list[int]
    remote: list[int]
    sizes: list[int]


@dataclass(frozen=True, slots=True)
class Bound:
    """A request, tied to the peer's keys and to our own registrations."""

    write: bool
    batch: _core.Batch
    holders: Holders


class Link:
    """Our endpoints to one process, and what we know of its memory."""

    def __init__(self, node: Node, buffers: Buffers, address: Address, table: RegionHandle):
        self.table = table  # Its key is random, so it also tells a process from its successor.
        self.shared = node.connect(address)
        self.alone = node.connect(address)  # For whoever has the peer's turn.
        self._asking = node.connect(address)  # For questions, which must not queue behind data.
        self._endpoints = self.shared, self.alone, self._asking
        self.rows: list[_table.Row] = []
        self._edition = b""
        self._buffers = buffers
        self._map = _core.AddressMap()
        self._resetting = False

    def is_sound(self) -> bool:
        return not self._resetting and all(each.error is None for each in self._endpoints)

    def has_lost_contact(self) -> bool:
        return any(isinstance(each.error, OutcomeUnknown) for each in self._endpoints)

    def is_outdated(self) -> bool:
        """Asks the peer. Without an answer the old keys are used, which at worst are refused."""
        try:
            edition = _table.read_edition(self._asking, self.table, _EDITION_TIMEOUT_S)
        except (Timeout, Rejected, OutcomeUnknown):
            return False
        return edition != self._edition

    def mend(self) -> None:
        """Clears errors, and reads the table. Raises BadKey if the process has been replaced.

        The endpoints are reset rather than replaced, because only a reset makes sure that the
        late bytes of a failed transfer do not land on top of a later one.
        """
        # If the last resets were not seen to succeed, all are reset again.
        doubtful = [each for each in self._endpoints if self._resetting or each.error]
        self._resetting = bool(doubtful)
        for reset in [each.reset() for each in doubtful]:
            reset.wait()
        self._resetting = False
        edition = _table.read_edition(self.alone, self.table)
        self.rows = _table.read(self.alone, self.table)
        fresh = _core.AddressMap()
        for row in self.rows:
            fresh.insert(row.address, row.size_bytes, row.key)
        self._map = fresh
        self._edition = edition  # Last, or another thread could take the old map for current.

    def bind(self, request: Request) -> Bound:
        """Raises NotFound if our copy of the table lacks one of the remote addresses."""
        batch = self._map.translate(request.local, request.remote, request.sizes)
        return Bound(request.write, batch, self._buffers.holders(request.local, request.sizes))

    def issue(self, endpoint: Endpoint, bound: Bound) -> Operation:
        issue = endpoint._put if bound.write else endpoint._get
        return self._buffers.use(bound.holders, lambda: issue(bound.batch))


class Peer:
    """Whichever process has a name. Any thread may use it."""

    def __init__(self, node: Node, buffers: Buffers, find: Callable[[], Address]):
        self._node = node
        self._buffers = buffers
        self._find = find
        self._link: Link | None = None
        self._lock = threading.Lock()
        self._last_failure: PeerFailed | None = None

    def start(self, request: Request) -> Transfer:
        """Waits until it knows the keys: for one round trip, if nothing has changed."""
        link = self._link
        if link is not None and link.is_sound() and not link.is_outdated():
            with contextlib.suppress(NotFound, OutcomeUnknown):
                return self._first_try(link, request)
        with self._turn():
            return self._first_try(self._reconnect(), request)

    def rows(self) -> list[_table.Row]:
        """Asks the peer what is registered now."""
        with self._turn():
            return self._reconnect().rows

    def repeat(self, link: Link, bound: Bound) -> None:
        """Never on another link: what was meant for a process must not reach its successor."""
        with self._turn():
            link.mend()
            try:
                link.issue(link.alone, bound).wait()
            except Rejected:  # Its memory has been unregistered.
                link.mend()
                raise

    def _first_try(self, link: Link, request: Request) -> Transfer:
        bound = link.bind(request)
        try:
            return Transfer(self, link, bound, link.issue(link.shared, bound))
        except Rejected:  # Another transfer has failed the endpoint just now.
            return Transfer(self, link, bound, None)

    def _reconnect(self) -> Link:
        link = self._link
        if link is not None and not link.has_lost_contact():
            with contextlib.suppress(BadKey, OutcomeUnknown):
                link.mend()
                return link
        address = self._find()
        table = RegionHandle.parse(self._node.lookup(address, _table.PUBLISHED_AS))
        if link is None or link.table != table:
            link = self._link = Link(self._node, self._buffers, address, table)
        link.mend()
        return link

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """Threads that queue for a dead peer share one verdict, not wait two seconds each."""
        before = self._last_failure
        with self._lock:
            if self._last_failure is not before:
                raise PeerFailed(str(self._last_failure))
            try:
                yield
            except PeerFailed as failure:
                self._last_failure = PeerFailed(str(failure))  # Without its traceback.
                raise


@dataclass(frozen=True, slots=True)
class Transfer:
    peer: Peer
    link: Link
    bound: Bound
    first_try: Operation | None

    def is_pending(self) -> bool:
        return self.first_try is not None and not self.first_try.done()

    def finish(self) -> None:
        """Returns once it is applied, or raises why not."""
        if self.first_try is not None:
            with contextlib.suppress(Rejected, Cancelled):
                self.first_try.wait()
                return
        self.peer.repeat(self.link, self.bound)
