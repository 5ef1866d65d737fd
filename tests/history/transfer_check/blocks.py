"""A client's inbox, and its outboxes to one peer."""

import collections
import contextlib
import time
from typing import Any

import numpy as np
import stile
from numpy.typing import NDArray

from .device import is_in_use, lend
from .files import BLOCK_WORDS
from .sender import outcome

SLOTS = 6  # So few that senders wait, and silent ones lose their slots.
SIZES_IN_WORDS = (0, 1, 1000, 8192, 8193, BLOCK_WORDS, BLOCK_WORDS + 1)
WEIGHTS = (1, 4, 4, 4, 4, 3, 0.2)
DEADLINES_S = (2, 15)
MOST_RUNNING, MEAN_REST_S = 16, 0.15


def words_of(number: int, count: int) -> NDArray[np.int64]:
    """Each word names its block and its place."""
    return np.arange(number << 24, (number << 24) + count, dtype=np.int64)


class Arrivals:
    """Keeps each block for a moment, and looks at it again before it frees the slot."""

    def __init__(self, client: Any):
        self._client = client
        self._slots = np.zeros(SLOTS * 8 * BLOCK_WORDS, np.uint8)
        memory = lend(self._slots) if is_in_use() else None
        self._inbox = stile.Inbox(client.node, SLOTS, 8 * BLOCK_WORDS, memory=memory)
        self._kept: list[stile.Block] = []

    def _is_whole(self, block: stile.Block) -> bool:
        data = self._slots[block.offset :][: block.size_bytes] if is_in_use() else block.data
        return bytes(data) == words_of(block.id, block.size_bytes // 8).tobytes()

    def step(self) -> None:
        for block in [each for each in self._kept if self._client.random.random() < 0.5]:
            self._client.record("released", block=block.id, whole=self._is_whole(block))
            self._kept.remove(block)
            block.release()
        while block := self._inbox.poll():
            found = {"address": str(block.sender), "size_bytes": block.size_bytes}
            self._client.record("arrived", block=block.id, whole=self._is_whole(block), **found)
            self._kept.append(block)

    def finish(self) -> None:
        self._inbox.close()
        with contextlib.suppress(stile.Closed):
            self.step()
        self._client.record("inbox", revoked_slots=self._inbox.status().revoked_slots)


class Blocks:
    """Sends trains through one outbox, and scribbles on each buffer the moment it is done."""

    def __init__(self, client: Any, target: int, address: str, deadline: float):
        self._client, self._random = client, client.random
        self._route = {"target": target, "deadline": deadline}
        self._outbox = stile.Outbox(client.node, address, deadline=deadline)
        self._next_at = 0.0
        self.running: collections.deque[Any] = collections.deque()
        self.is_gone = False

    def step(self, winding_down: bool) -> None:
        state = self._outbox.state.name
        for each in list(self.running):
            number, buffer, delivery, states = each
            states.add(state)
            if delivery.done():
                buffer[:] = -1
                self.running.remove(each)
                code, message = outcome(delivery)
                found = {"code": code, "message": message, "states": list(states)}
                self._client.record("delivered", block=number, **self._route, **found)
        if winding_down or time.monotonic() < self._next_at or len(self.running) >= MOST_RUNNING:
            return
        self._next_at = time.monotonic() + self._random.expovariate(1 / MEAN_REST_S)
        if self.is_gone:
            self._next_at = float("inf")  # One more train, which must not reach a successor.
        for _ in range(self._random.choice((1, 1, 8))):
            self._send()
        if self._random.random() < 0.2:
            number, _, delivery, _ = self._random.choice(self.running)
            self._client.record("recalled", block=number)
            delivery.cancel()

    def _send(self) -> None:
        number = next(self._client.serials)
        buffer = words_of(number, *self._random.choices(SIZES_IN_WORDS, WEIGHTS))
        self._client.record("sent", block=number, size_bytes=buffer.nbytes, **self._route)
        self.running.append((number, buffer, self._outbox.send(lend(buffer), id=number), set()))
