"""One ordered stream of blocks, to one peer's Inbox."""

from __future__ import annotations

import functools
import operator
from collections.abc import Callable, Generator, Hashable
from typing import Any, Literal

from . import _core, _priority, _waiting
from ._closing import Closing, Owner
from ._errors import Error, InvalidArgument, Timeout, UnreleasedBlock
from ._memory import Buffer, borrow
from ._parent import Parent, expect_node
from ._transfer import TransferState
from ._values import Address, to_address
from ._work import DroppableWork, Room

Until = Literal["arrived", "released"]

_LEAST_KEPT = 32  # Below this, nobody looks whether a kept buffer's block has been released.


class _OutboxWork(DroppableWork):
    """The part of an Outbox that can outlive it."""

    _noun = "block"
    node: Parent
    core: _core.Outbox

    def wait(self, seconds: float) -> bool:
        return self.core.wait(self.core.sent(), seconds)

    def finish(self) -> None:
        _waiting.block(self.end_waiter(), None)

    def end_waiter(self) -> Callable[[float], bool]:
        return functools.partial(self.has_sent, self.core.sent())

    def standstill(self) -> Hashable:
        is_held = TransferState(self.core.state()) is TransferState.HELD
        return self.core.sent() - self.core.pending() if is_held else None

    def awaits(self) -> Room | None:
        return Room.BLOCKS

    def has_sent(self, count: int, seconds: float = 0) -> bool:
        while self.core.reap():
            pass
        return self.core.wait(count, seconds)

    def abandon(self) -> None:
        self.core.close()
        self.finish()
        if self.dropped or self.core.has_orphaned_loss():
            self.report()


class _ReleaseFlush:
    """One flush that waits for the receiver. It keeps the buffers that it may have to name."""

    def __init__(self, outbox: Outbox):
        self._work = work = outbox._work
        # In this order, since other threads may send, and end flushes, meanwhile.
        self.end, self.plain = work.core.numbered(), work.core.begin_flush()
        self._kept = dict(outbox._kept)
        self._until = _core.UntilReleased(outbox._unreported, self.end)

    def wait(self, seconds: float = 0) -> bool:
        return self._work.core.await_releases(self._until, seconds)

    def conclude(self, timeout: float | None) -> tuple[bool, Error | None]:
        """Whether it has ended, and what to raise. It takes long if many blocks are unreleased."""
        try:
            if not self._work.core.flush_released(self._until):
                late = Timeout(f"peer {self._work.peer.lanes[0]}: not released after {timeout} s")
                return False, self._name_blocks_in(late)
        except Error as error:
            return True, self._name_blocks_in(error)
        return True, None

    def _name_blocks_in(self, error: Error) -> Error:
        blocks = self._until.unreleased()
        error.unreleased = [UnreleasedBlock(id, self._kept.get(number)) for number, id in blocks]
        return error


def _awaits_releases(until: Until) -> bool:
    if until not in ("arrived", "released"):
        raise InvalidArgument(f'until must be "arrived" or "released", not {until!r}')
    return until == "released"


class Delivery(Owner):
    """What `Outbox.send()` returns. Call `wait()`, or await it, or ignore it."""

    __slots__ = ("_core", "_outbox")

    def __init__(self, outbox: Outbox):
        self._core = _core.Delivery()
        self._outbox = outbox

    def done(self) -> bool:
        """Whether the block has arrived or failed. Its buffer is then yours again."""
        return self._core.wait(0)

    def wait(self, timeout: float | None = None) -> None:
        """Sleeps until the block is in the inbox.

        Raises its error, or Timeout after `timeout` seconds. Neither a timeout, nor Ctrl-C, nor
        cancelling a task that awaits it, stops the block.
        """
        if not _waiting.block(self._core.wait, timeout):
            raise self._outbox._timeout(timeout)
        self._core.raise_error()

    def cancel(self) -> None:
        """If the block still awaits a slot, it is done at once. Otherwise it may yet arrive."""
        self._core.cancel()

    def __await__(self) -> Generator[Any, None, None]:
        bell = self._outbox._work.node._bell
        yield from _waiting.suspend(bell, self._core.is_done, id(self), 0).__await__()
        self.wait()


class Outbox(Closing):
    """Sends whole blocks to the Inbox of the node at `peer`: each once, and in order.

    `deadline` is for how many seconds the peer may be silent: two or more. Until then what it has
    not confirmed is sent again. A full inbox is not silent, and holds blocks back for any time.

    No error sticks. Blocks go on when the outbox is dropped, and failures that nobody has seen are
    logged. The end of a `with` block flushes it, and then closes it.

    With `keep_buffers` it keeps each buffer until the receiver has released the block, so that
    `flush(until="released")` can hand back the others. They must not change meanwhile.
    """

    def __init__(
        self,
        node: Parent,
        peer: Address | str,
        *,
        deadline: float = 2,
        keep_buffers: bool = False,
        priority: _priority.Priority = "normal",
    ):
        self._keeps_buffers, self._most_kept = keep_buffers, _LEAST_KEPT
        self._kept: dict[int, Buffer] = {}
        self._unreported = 0  # The first block that no flush has told its caller of.
        address, rank = to_address(peer), _priority.to_number(priority)
        core = _core.Outbox(expect_node(node)._core, address.text, float(deadline))
        core.set_priority(rank)
        self._work = _OutboxWork(node, address, core)

    @property
    def state(self) -> TransferState:
        """HELD while the inbox has no slot for it, and DONE while it has no block."""
        return TransferState(self._work.core.state())

    @property
    def pending(self) -> int:
        """How many blocks are not done."""
        return self._work.core.pending()

    def send(self, buffer: Buffer, id: int = 0) -> Delivery:
        """Queues a block of up to the inbox's `block_bytes`, and returns at once.

        The buffer is kept alive and not copied: it must not change until the block is done.
        `id` is for the receiver, and is any number of 64 bits.
        """
        if not 0 <= (id := operator.index(id)) < 1 << 64:
            raise InvalidArgument(f"a block's id is from 0 to 2**64 - 1, not {id}")
        work, delivery = self._work, Delivery(self)
        if work.core.has_orphaned_loss():
            work.report()
        kept = self._kept if self._keeps_buffers else None
        work.core.send(delivery._core, borrow(buffer, writable=False), id, kept, buffer)
        if kept and len(kept) > self._most_kept:
            self._let_go_of_released()
        if work.dropped:  # By a finalizer, in the same garbage as the outbox.
            work.drop()
        return delivery

    def flush(self, timeout: float | None = None, *, until: Until = "arrived") -> None:
        """Sleeps until every block sent so far is done, or raises Timeout.

        Raises the first failure that no wait and no flush had raised when this one began.

        With `until="released"` it waits until the receiver has released them too. An error's
        `unreleased` then names each block, since the last such flush, of which that is not known.
        Blocks that `Delivery.cancel()` has withdrawn are left out.
        """
        if _awaits_releases(until):
            released = _ReleaseFlush(self)
            _waiting.block(released.wait, timeout)
            return self._report(released, timeout)
        work, flush = self._work, self._work.core.begin_flush()
        if not _waiting.block(functools.partial(work.has_sent, flush.count()), timeout):
            raise self._timeout(timeout)
        work.core.raise_loss(flush)

    async def flush_async(self, *, until: Until = "arrived") -> None:
        """As `flush()`, for a task."""
        if _awaits_releases(until):
            released, bell = _ReleaseFlush(self), self._work.node._bell
            await _waiting.suspend(bell, released.wait, id(released), 0, polls=True)
            return self._report(released, None)
        work, flush = self._work, self._work.core.begin_flush()
        count = flush.count()
        await _waiting.suspend(work.node._bell, lambda: work.has_sent(count), id(self), count)
        work.core.raise_loss(flush)

    def close(self) -> None:
        """Cancels the blocks that are not done. It does not wait for the network."""
        self._work.abandon()

    def __exit__(self, *exception: object) -> None:
        try:
            if exception[0] is None:
                self.flush()
        finally:
            self.close()

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        if hasattr(self, "_work"):  # Unless __init__ raised.
            self._work.drop()

    def _report(self, flush: _ReleaseFlush, timeout: float | None) -> None:
        has_ended, error = flush.conclude(timeout)
        self._let_go_of_released()
        if has_ended:
            self._work.has_sent(flush.plain.count())
            self._work.core.end_flush(flush.plain)  # The blocks that failed have been named.
            # Last, and with no call, at which Ctrl-C could take the outcome's place.
            if self._unreported < flush.end:
                self._unreported = flush.end
        if error is not None:
            try:
                raise error from None
            finally:
                del error  # Its traceback has this frame.

    def _let_go_of_released(self) -> None:
        if numbers := set(self._kept):  # First, since other threads may send meanwhile.
            unreleased = self._work.core.unreleased(self._unreported)
            for number in numbers.difference(each for each, _ in unreleased):
                self._kept.pop(number, None)
        self._most_kept = 2 * len(self._kept) + _LEAST_KEPT

    def _timeout(self, timeout: float | None) -> Timeout:
        why = ", since its inbox is full" if self.state is TransferState.HELD else ""
        return Timeout(f"peer {self._work.peer.lanes[0]}: not arrived after {timeout} s{why}")

    def __repr__(self) -> str:
        return f"<stile.Outbox to {self._work.peer}>"
