"""One pool of slots, into which any number of outboxes deliver whole blocks."""

from __future__ import annotations

import asyncio
import atexit
import contextlib
import functools
import logging
import operator
import sys
import time
import weakref
from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING

from . import _core, _waiting, _work
from ._closing import Closing, Owner
from ._config import Path
from ._cuda import DeviceView
from ._errors import Closed, InvalidArgument, Timeout
from ._memory import Buffer, borrow
from ._parent import Parent, expect_node
from ._snapshot import InboxStatus
from ._values import Address

# For how long views of released blocks may keep every slot. Another thread may be about to let go.
_LONGEST_JAM_S = 1
# These stop a program or a task, and say nothing of the block that it was at.
_INTERRUPTS = KeyboardInterrupt, SystemExit, asyncio.CancelledError

_log = logging.getLogger("stile")
_address_of = functools.lru_cache(maxsize=8192)(Address)


@atexit.register
def _look_for_a_crash() -> None:
    if hasattr(sys, "last_value"):
        _core.note_crash()


class Block(Owner):
    """A block that has arrived, in its slot. Leaving a `with` block, or dropping it, releases it.

    `id` is as it was sent, and `sender` is that node's address. It has `size_bytes`, from `offset`
    on in the inbox's memory.

    Its sender is told that it was not released if Ctrl-C, an exit or a cancellation leaves the
    `with` block, or if an uncaught exception leaves the block to the interpreter's end.
    """

    __slots__ = ("_core", "_view", "_released", "id", "sender", "offset", "size_bytes")
    id: int
    sender: Address
    offset: int
    size_bytes: int

    def __init__(self) -> None:
        self._core = _core.Block()
        self._view: memoryview | None = None
        self._released = False

    @property
    def data(self) -> Buffer:
        """A memoryview of its bytes. After the release, both this and the view raise a ValueError.

        On a GPU it is an object with `__cuda_array_interface__`, which keeps the slot as arrays do.
        """
        if self._view is None:
            if (memory := self._core.memory()).device is not None:
                return DeviceView(memory)
            self._view = memoryview(memory)  # type: ignore[arg-type]
        return self._view

    def release(self) -> None:
        """Frees the slot for another block. A second call raises InvalidArgument.

        An array, a tensor or a slice that was made from `data` cannot be taken back. It keeps its
        bytes, and so the slot, until it is dropped.
        """
        memory = self._core.memory()
        self._core.release()
        self._released = True
        if self._view is None:
            return
        with contextlib.suppress(BufferError):
            self._view.release()
        kept, self._view = weakref.ref(self._view), None
        # A tensor from `torch.frombuffer` refers to the view, and does not borrow from it.
        if "torch" in sys.modules and (view := kept()) is not None:
            weakref.finalize(view, id, memory).atexit = False

    if TYPE_CHECKING:

        def __enter__(self) -> Block: ...

    else:
        __enter__ = _core.enter  # Ctrl-C in one of Python's would drop the block, as if used.

    def __exit__(self, *exception: object) -> None:
        if self._released:
            return
        if isinstance(exception[1], _INTERRUPTS):
            self._core.is_used = False
        self.release()

    def __repr__(self) -> str:
        return f"<stile.Block {self.id} of {self.size_bytes} bytes from {self.sender}>"


class Inbox(Closing):
    """`slots` slots of `block_bytes` each, for any number of senders. A node has one at a time.

    Each outbox's blocks arrive whole, once and in order. A full inbox holds senders back, and they
    do not fail. The slots lie in `memory`, one after another, if that is given.

    Any number of threads and tasks may receive, and each block goes to one of them. `for` and
    `async for` give blocks until it is closed. It stays open until then, or until its node closes.
    """

    def __init__(
        self,
        node: Parent,
        slots: int = 64,
        block_bytes: int = 2 << 20,
        *,
        memory: Buffer | None = None,
    ):
        sizes = operator.index(slots), operator.index(block_bytes)
        if not all(0 <= size <= sys.maxsize for size in sizes):
            raise InvalidArgument(f"an inbox cannot have {slots} slots of {block_bytes} bytes")
        lent = None if memory is None else borrow(memory, writable=True, any_order=True)
        try:
            self._begin(_core.Inbox(expect_node(node)._core, *sizes, lent), node._dependents)
        finally:
            del lent  # A traceback must not keep the caller from closing it.
        self._node = node
        node._adopt(self)

    @classmethod
    def attach(cls, socket: Path) -> Inbox:
        """The inbox that `stile agent` serves at that socket. It needs no Node."""
        inbox = cls.__new__(cls)
        inbox._begin(_core.Inbox.attach(socket), set())
        return inbox

    def _begin(self, core: _core.Inbox, siblings: set[Closing]) -> None:
        self._core, self._bell, self._siblings = core, core.new_bell(), siblings
        self._slots = core.status()["slots"]
        self._jammed_at: float | None = None
        self._put_back: list[Block] = []
        self._is_closed = False

    def status(self) -> InboxStatus:
        """What its slots hold now."""
        return InboxStatus(**self._core.status())

    def poll(self) -> Block | None:
        """Takes the oldest block, if there is one."""
        # A signal handler can raise only at a call, so none may come between taking and `try`.
        block = Block()
        if self._put_back:
            block = self._put_back[0]
            del self._put_back[0]
        try:
            if not (block._core.is_filled or self._core.take(block._core)):
                return None
            block.id, sender, block.offset, block.size_bytes = block._core.label()
            block.sender = _address_of(sender)
            self._jammed_at = None
            block._core.is_used = True
            return block
        except BaseException:
            if block._core.is_filled:
                self._put_back.insert(0, block)
            del block  # A traceback must not keep its slot.
            raise

    def receive(self, timeout: float | None = None) -> Block:
        """Takes the oldest block, and sleeps while there is none.

        Raises Timeout after `timeout` seconds, and Closed once the inbox is and none is left.
        """
        deadline = _waiting.Deadline(timeout)
        while (block := self.poll()) is None:
            if not deadline.block(self._wait):
                why = f"; {self._about_views()}" if self._core.kept_by_views() else ""
                raise Timeout(f"no block came in {timeout} s{why}")
        return block

    async def receive_async(self) -> Block:
        """As `receive()`, for a task. One that is cancelled has taken nothing."""
        while (block := self.poll()) is None:
            await _waiting.suspend(self._bell, self._wait, id(self), 0, polls=True)
        return block

    def __iter__(self) -> Iterator[Block]:
        with contextlib.suppress(Closed):
            while True:
                yield self.receive()

    async def __aiter__(self) -> AsyncIterator[Block]:
        with contextlib.suppress(Closed):
            while True:
                yield await self.receive_async()

    def close(self) -> None:
        """No more bytes land, and senders get NotFound.

        What had arrived can still be received. A warning is logged if there is any.
        """
        left = self._core.close() + len(self._put_back)
        self._siblings.discard(self)
        if left and not self._is_closed:
            _log.warning(
                "an inbox is closed with %d confirmed blocks in it; unless they are received now, "
                "they are lost",
                left,
            )
        self._is_closed = True

    def _wait(self, seconds: float = 0) -> bool:
        if kept := self._core.kept_by_views():
            _work.let_go_of_buffers()  # The views may be those of blocks that were passed on.
            if kept >= self._slots:
                seconds = min(seconds, _waiting.POLL_S)
        if self._put_back or self._core.wait(seconds):
            return True
        if self._core.kept_by_views() < self._slots:
            self._jammed_at = None
        elif (jammed_at := self._jammed_at) is None:
            self._jammed_at = time.monotonic()
        elif time.monotonic() - jammed_at > _LONGEST_JAM_S:
            raise InvalidArgument(f"no block can come: {self._about_views()}")
        return False

    def _about_views(self) -> str:
        return (
            f"{self._core.kept_by_views()} of the {self._slots} slots have been released, but are "
            "kept by arrays or views of their `data`; delete those, or copy the bytes"
        )

    def __repr__(self) -> str:
        return f"<stile.Inbox of {self._slots} slots>"
