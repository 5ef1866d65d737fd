"""Short messages that say what has arrived: the receiving end of `Endpoint.notify()`."""

from __future__ import annotations

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

from . import _core, _waiting
from ._closing import Owner
from ._errors import Closed, SystemFailure, Timeout
from ._values import Address


@dataclass(frozen=True, slots=True)
class Notification:
    """`data` as it was sent, and the `Node.address` of the `sender`."""

    sender: Address
    data: bytes


class Notifications(Owner):
    """A node's one queue of notifications, from all its peers: `Node.notifications`.

    Any number of threads and tasks may take from it, and each notification goes to one of them.
    Whoever takes one sees all that its endpoint wrote before it. Nothing is ever dropped: while
    they are not taken, their senders wait. `async for` gives them until the node is closed.
    """

    __slots__ = ("_core", "_node", "_readers")

    def __init__(self, node: _core.Node):
        self._core = _core.Notifications(node)
        self._node = node
        # For each loop in which tasks wait: its descriptor, and an event for each task.
        self._readers: dict[asyncio.AbstractEventLoop, tuple[int, set[asyncio.Event]]] = {}

    @property
    def waiting(self) -> int:
        """How many are there to be taken."""
        return self._core.size()

    def poll(self) -> Notification | None:
        """Takes the oldest, if there is one."""
        taken: list[Any] = [None, None]
        try:
            if not self._core.take(taken):
                return None
            return Notification(Address(taken[0]), taken[1])
        except BaseException:
            if taken[1] is not None:
                self._core.put_back(taken)
            raise

    def receive(self, timeout: float | None = None) -> Notification:
        """Takes the oldest, and sleeps while there is none.

        Raises Timeout after `timeout` seconds, and Closed once the node is and none is left.
        """
        deadline = _waiting.Deadline(timeout)
        while (note := self.poll()) is None:
            if not deadline.block(self._core.wait):
                raise Timeout(f"no notification came in {timeout} s")
        return note

    async def receive_async(self) -> Notification:
        """As `receive()`, for a task. One that is cancelled has taken nothing."""
        while (note := self.poll()) is None:
            if not self._core.wait(0):
                await self._readable()
        return note

    async def __aiter__(self) -> AsyncIterator[Notification]:
        with contextlib.suppress(Closed):
            while True:
                yield await self.receive_async()

    def fileno(self) -> int:
        """For `select`: readable while `receive()` would not sleep. Do not read or close it."""
        return self._core.descriptor()

    async def _readable(self) -> None:
        loop, ready = asyncio.get_running_loop(), asyncio.Event()
        try:
            if loop not in self._readers:  # A copy, since the program may be watching `fileno()`.
                self._readers[loop] = os.dup(self.fileno()), set()
        except (OSError, SystemFailure):
            return await asyncio.sleep(_waiting.POLL_S)
        descriptor, events = self._readers[loop]
        try:
            if not events:
                loop.add_reader(descriptor, _set_all, events)
            events.add(ready)
            await ready.wait()
        finally:
            events.discard(ready)
            if not events:
                del self._readers[loop]
                loop.remove_reader(descriptor)
                os.close(descriptor)


def _set_all(events: set[asyncio.Event]) -> None:
    for event in events:
        event.set()
