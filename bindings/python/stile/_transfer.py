"""A request's pages, pushed or pulled as one piece of work, with one outcome."""

from __future__ import annotations

import dataclasses
import enum
import itertools
from collections.abc import Generator, Iterable, Iterator
from typing import Any, TypeAlias

from . import _core, _cuda, _priority, _waiting
from ._closing import Owner
from ._errors import Timeout
from ._memory import Buffer, borrow, borrow_from_host, check_outside_capture, finish_kernels
from ._pages import Pages
from ._parent import Parent
from ._tensors import is_torch_memory
from ._values import Address, RemoteAddress, encodable, expect
from ._work import DroppableWork

PagePairs: TypeAlias = Iterable[tuple[Buffer | Pages, RemoteAddress | Pages]]
"""Each is (local, remote), whichever way the bytes go."""

# Other threads get a turn after so many buffers have been taken, or let go.
_CHUNK = 1024


class TransferState(enum.Enum):
    """What a transfer is doing.

    It is HELD while it waits for its event or the peer has no room for its notification, and
    RETRYING while the peer is silent and the deadline has not passed.
    """

    MOVING = 0
    HELD = 1
    RETRYING = 2
    DONE = 3


@dataclasses.dataclass(frozen=True)
class TransferStats:
    """Where a transfer's time went so far, in seconds.

    It is `queued` behind other transfers until some of it is issued, and then `moving`, unless it
    is `held` or `retrying` as in TransferState. Transfers to one peer share their connections, so
    `lane_bytes` and `resent_bytes` count all that was sent to that peer meanwhile.
    """

    label: str
    queued: float
    held: float
    moving: float
    retrying: float
    lane_bytes: tuple[int, ...]
    resent_bytes: int

    @property
    def total(self) -> float:
        """From its start until it was done, or until now."""
        return self.queued + self.held + self.moving + self.retrying


class _TransferWork(DroppableWork):
    """The part of a Transfer that can outlive it."""

    _noun = "transfer"
    node: Parent
    core: _core.PageTransfer

    def __init__(self, node: Parent, peer: Address):
        self.held_chunks: list[_core.Memory] = []
        self.held: list[object] = [self.held_chunks]
        super().__init__(node, peer, _core.PageTransfer())

    def wait(self, seconds: float) -> bool:
        idle = self.core.wait(seconds)
        if idle and self.core.is_done():  # Or it has yet to start.
            self.let_go()
        return idle

    def let_go(self) -> None:
        while self.held:
            del self.held[-_CHUNK:]
        while self.held_chunks:
            del self.held_chunks[-1:]

    def finish(self) -> None:
        _waiting.block(self.wait, None)

    def abandon(self) -> None:
        self.node._transfers.close()
        self.wait(0)
        if self.dropped:
            self.report()


class Transfer(Owner):
    """What `Node.push()` and `Node.pull()` return. Call `wait()`, or await it, or ignore it.

    It keeps its buffers alive, but until it is done a push's must not change, and a pull's must not
    be used. It goes on when it is dropped, and a failure that nobody has seen is then logged.
    """

    __slots__ = ("_work",)

    def __init__(self, node: Parent, peer: Address):
        self._work = _TransferWork(node, peer)

    @property
    def state(self) -> TransferState:
        """What it is doing now."""
        state = TransferState(self._work.core.state())
        return TransferState.DONE if self.done() else state

    @property
    def landed_bytes(self) -> int:
        """How many of its bytes, from the first on, are known to have landed."""
        return self._work.core.landed_bytes()

    @property
    def stats(self) -> TransferStats:
        """Where its time went, so far."""
        return TransferStats(*self._work.core.stats())

    def done(self) -> bool:
        """Whether it has finished, well or badly. Its buffers are then yours again."""
        return self._work.wait(0)

    def wait(self, timeout: float | None = None) -> None:
        """Sleeps until every page has landed, and its notification has arrived.

        Raises its error, after which some pages may have landed, or Timeout after `timeout`
        seconds. Neither a timeout, nor Ctrl-C, nor cancelling a task that awaits it, stops it.
        """
        if not _waiting.block(self._work.wait, timeout):
            raise Timeout(f"peer {self._work.peer.lanes[0]}: not finished after {timeout} s")
        self._work.core.raise_error()

    def cancel(self) -> None:
        """Sends no more of it, and returns at once. Other transfers go on.

        It is done when the peer has answered for what was sent. If that was all of it, it succeeds.
        If it raises Cancelled, no more of it lands, and it is never announced.
        """
        self._work.core.cancel()

    def __await__(self) -> Generator[Any, None, None]:
        yield from _waiting.suspend(
            self._work.node._bell, self._work.core.is_done, id(self), 0
        ).__await__()
        self.wait()

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        if hasattr(self, "_work"):  # Unless __init__ raised.
            self._work.drop()
            self._work.wait(0)

    def __repr__(self) -> str:
        return f"<stile.Transfer with {self._work.peer}>"


def _after_adding_plain_ones(
    pages: PagePairs, pairs: _core.PagePairs, work: _TransferWork, *, writable: bool
) -> Iterator[tuple[Buffer | Pages, RemoteAddress | Pages]]:
    """Gives those that the core cannot take by itself, each when it is the next to be added."""
    if type(pages) not in (list, tuple):  # Its next step may free what its last one gave.
        yield from pages
        return
    each = iter(pages)
    while chunk := list(itertools.islice(each, _CHUNK)):
        try:
            count, memory = pairs.add_plain(chunk, RemoteAddress, writable)
            work.held_chunks.append(memory)
            del memory
            yield from chunk[count:]
        finally:
            chunk.clear()  # A traceback must not keep the caller from closing its memory.


def _event_after_kernels(arrays: list[tuple[Buffer, int]], deadline: float) -> object | None:
    """Only torch gives an event, so other libraries' kernels are waited for here."""
    for array, device in arrays:
        if not is_torch_memory(array):
            finish_kernels(array, device, deadline)
    return _cuda.event_after_torch({device for _, device in arrays}, deadline)


def start(
    node: Parent,
    peer: Address,
    pages: PagePairs,
    notify: Buffer | None,
    deadline: float,
    after: object,
    priority: _priority.Priority,
    label: str,
    *,
    pull: bool,
) -> Transfer:
    """If this raises, it has started nothing, unless the exception is a signal handler's."""
    if notify is not None and type(notify) is not bytes:
        notify = bytes(memoryview(borrow_from_host(notify)))  # type: ignore[arg-type]
    deadline = float(deadline)
    rank = _priority.to_number(priority)
    if type(label) is not str or label:
        encodable(label)
    transfer = Transfer(node, peer)  # First, so that a MemoryError has started nothing.
    work, pairs = transfer._work, _core.PagePairs()
    arrays: dict[int, tuple[Buffer, int]] = {}  # Those on a GPU, by id, with their devices.
    try:
        for local, remote in _after_adding_plain_ones(pages, pairs, work, writable=pull):
            there = remote._pages if isinstance(remote, Pages) else expect(RemoteAddress, remote)
            if isinstance(local, Pages):
                work.held.append(memory := local._loan.memory() if local._loan else None)
                pairs.add(local._pages, there)
            else:
                work.held.append(memory := borrow(local, writable=pull, wait=False))
                pairs.add(memory, there)
            if memory is not None and (device := memory.device) is not None:
                if not isinstance(local, Pages):
                    arrays[id(local)] = local, device
                elif local._loan and local.size_bytes > 0:
                    arrays[id(local._loan.source)] = local._loan.source, device
        if is_own := after is None and bool(arrays):
            after = _event_after_kernels(list(arrays.values()), float(deadline))
        else:
            for array, device in arrays.values():
                check_outside_capture(array, device)
        work.held.append(after)
        how = pull, notify, deadline, _cuda.handle_of(after), is_own, rank, label
        node._transfers.start(node._core, work.core, peer.text, pairs, work.held, *how)
    except BaseException:
        memory = None
        if work.core.wait(0):
            work.let_go()  # A traceback must not keep the caller from closing its memory.
        raise
    return transfer
