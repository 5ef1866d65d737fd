"""As transfer_check.client. Each process on a host has the same name."""

import collections
import json
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import stile
from transfer_check import client, files, owner, sender
from transfer_check.files import PAGE_BYTES, SLICES

from .agent import FAILURES, Agent

DEADLINE_S = 4
MOST_TRIES = 8  # A call that tells of an earlier loss under its name sends nothing.
LAST = b"last" * 2048
EXTENTS = dict(zip(owner.SIZES, (100, 100, 100, 70, 12)))  # How many of each size.


class Owner(owner.Owner):
    """A request's pages are those of one extent, shuffled, so that one registration has them."""

    def __init__(self, its_client: client.Client):
        super().__init__(its_client)
        self._extents, pages = collections.defaultdict(list), iter(sorted(self._free))
        for size, count in EXTENTS.items():
            for _ in range(count):
                self._deallocate(self._random.sample([next(pages) for _ in range(size)], size))

    def _allocate(self, count: int) -> list[int]:
        return self._extents[count].pop() if self._extents[count] else []

    def _deallocate(self, pages: list[int]) -> None:
        self._extents[len(pages)].append(pages)


class Transfers(sender.Transfers):
    DEADLINES_S = (DEADLINE_S,)
    _call_at = 0.0

    def step(self, winding_down: bool) -> None:
        super().step(winding_down)
        if not winding_down and self._call_at < time.monotonic():  # The dead make no offers.
            self._call_at = time.monotonic() + 0.3
            self.begin_empty()

    def _pages(self, offer: dict, buffer: np.ndarray, stray: bool) -> tuple:
        base, metadata = offer["handle"].split()
        starts, size = np.zeros(1, np.int64), PAGE_BYTES
        if offer["request"] % 7 == 0:
            starts = SLICES["offset_bytes"] + SLICES["stride_bytes"] * np.arange(SLICES["count"])
            size = SLICES["size_bytes"]

        def rows(address: int, pages: list[int]) -> np.ndarray:
            addresses = np.add.outer(address + PAGE_BYTES * np.array(pages), starts).ravel()
            return np.stack(np.broadcast_arrays(addresses, size, 0), axis=1)

        ours = rows(buffer.ctypes.data, [*range(len(buffer)), *[0] * stray])
        theirs = rows(int(base), offer["pages"] + [files.GUARD_PAGE] * stray)
        return (
            SimpleNamespace(rows=ours, buffer=buffer, size_bytes=len(ours) * size),
            SimpleNamespace(rows=theirs, metadata=metadata, stray=stray),
        )


class Stream:
    """Numbered notifications, by `send_notif`, which gives no outcome."""

    running = False

    def __init__(self, its_client: client.Client, target: int, metadata: str):
        self._client, self._target, self._metadata = its_client, target, metadata
        self._number, self._next_at = 0, 0.0
        self._last = None

    def step(self, winding_down: bool) -> None:
        if winding_down:
            # One that is too long for its transfer queues behind them, and has an outcome.
            self._last = self._last or self._client.node.push(self._metadata, [], LAST, DEADLINE_S)
            self.running = not self._last.done()
        elif self._next_at < time.monotonic():
            self._next_at = time.monotonic() + 0.05
            self._send(self._client.random.choice((1, 1, 8)))

    def flood(self) -> None:
        self._send(sender.FLOOD)

    def look(self) -> None:
        pass

    def _send(self, count: int) -> None:
        for _ in range(count):
            self._number += 1
            self._client.record("notify", target=self._target, number=self._number)
            note = sender.note(self._client.life, self._target, [self._number])
            for _ in range(MOST_TRIES):
                try:
                    self._client.node.send(self._metadata, note)
                    break
                except FAILURES:
                    self._client.record("raised", target=self._target, number=self._number)


class Client(client.Client):
    def _open(self, lanes: list[stile.Lane], key: stile.ClusterKey) -> None:
        key.save(self.scratch / f"key-{self.life}")
        text = f'key_file = "key-{self.life}"\n'
        for lane in lanes:
            text += f'[[lane]]\nlisten = "{lane.listen}"\nfallback = {json.dumps(lane.fallback)}\n'
        (config := self.scratch / f"config-{self.life}").write_text(text)
        os.environ.update(STILE_CONFIG=str(config), STILE_NIXL_DEADLINE_S=str(DEADLINE_S))
        name = f"rank{int(lanes[0].listen.partition(':')[0].rpartition('.')[2]) - 1}"
        self.node = Agent(name)
        self._owner = Owner(self)
        self._arrivals = SimpleNamespace(step=lambda: None, finish=lambda: None)  # It has no inbox.
        self.record("ready", address=name, handle=self.node.metadata())

    def _meet(self, life: int, address: str, handle: str) -> None:
        self._transfers[life] = Transfers(self, life, handle)
        self._streams[life] = Stream(self, life, handle)

    def _take(self, taken: SimpleNamespace) -> None:
        if taken.data != LAST:
            super()._take(taken)

    def _least(self, sender: int, number: int) -> int:
        return number  # It follows no bytes.


if __name__ == "__main__":
    Client(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]).run()
