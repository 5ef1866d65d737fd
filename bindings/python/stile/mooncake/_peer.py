"""Transfers to one peer by raw address, each of which succeeds or fails by itself.

They share an endpoint, and a copy of the peer's table that is read again only when it proves
wrong. One stale key fails all that is outstanding on that endpoint. Puts and gets can be repeated,
so after a reset each of those transfers is tried again alone, where nothing else can fail it.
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
    _core,
)
from . import _table
from ._buffers import Buffers


@dataclass(frozen=True, slots=True)
class Request:
    write: bool
    local: list[int]
    remote: list[int]
    sizes: list[int]


class Link:
    """Our endpoints to one process, and what we know of its memory."""

    def __init__(self, node: Node, buffers: Buffers, address: Address, table: RegionHandle):
        self.table = table  # Its key is random, so it also tells a process from its successor.
        self.shared = node.connect(address)
        self.alone = node.connect(address)  # For whoever has the peer's turn.
        self.rows: list[_table.Row] = []
        self._buffers = buffers
        self._map = _core.AddressMap()
        self._resetting = False

    def is_sound(self) -> bool:
        return self.shared.error is None and self.alone.error is None and not self._resetting

    def has_lost_contact(self) -> bool:
        return any(isinstance(each.error, OutcomeUnknown) for each in (self.shared, self.alone))

    def mend(self) -> None:
        """Clears errors, and reads the table. Raises BadKey if the process has been replaced.

        The endpoints are reset rather than replaced, because only a reset makes sure that the
        late bytes of a failed transfer do not land on top of a later one.
        """
        # If the last resets were not seen to succeed, both are reset again.
        doubtful = [each for each in (self.shared, self.alone) if self._resetting or each.error]
        self._resetting = bool(doubtful)
        for reset in [each.reset() for each in doubtful]:
            reset.wait()
        self._resetting = False
        self.rows = _table.read(self.alone, self.table)
        fresh = _core.AddressMap()
        for row in self.rows:
            fresh.insert(row.address, row.size_bytes, row.key)
        self._map = fresh

    def issue(self, endpoint: Endpoint, request: Request) -> Operation:
        """Raises NotFound if our copy of the table lacks one of the remote addresses."""
        batch = self._map.translate(request.local, request.remote, request.sizes)
        issue = endpoint._put if request.write else endpoint._get
        return self._buffers.use(request.local, request.sizes, lambda: issue(batch))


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
        """Waits for the network only on first use, after a failure, or for an unknown address."""
        link = self._link
        if link is not None and link.is_sound():
            with contextlib.suppress(NotFound, Rejected, OutcomeUnknown):
                return Transfer(self, link, request, link.issue(link.shared, request))
        with self._turn():
            link = self._reconnect()
            try:
                return Transfer(self, link, request, link.issue(link.shared, request))
            except Rejected:  # Another transfer has failed the endpoint again already.
                return Transfer(self, link, request, None)

    def rows(self) -> list[_table.Row]:
        """Asks the peer what is registered now."""
        with self._turn():
            return self._reconnect().rows

    def repeat(self, link: Link, request: Request) -> None:
        """Never on another link: what was meant for a process must not reach its successor."""
        with self._turn():
            link.mend()
            try:
                link.issue(link.alone, request).wait()
            except Rejected:  # Its memory has been unregistered just now.
                link.mend()
                raise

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
    request: Request
    first_try: Operation | None

    def is_pending(self) -> bool:
        return self.first_try is not None and not self.first_try.done()

    def finish(self) -> None:
        """Returns once it is applied, or raises why not."""
        if self.first_try is not None:
            with contextlib.suppress(Rejected, Cancelled):
                self.first_try.wait()
                return
        self.peer.repeat(self.link, self.request)
