"""In the synchronous PD backend of LMCache 0.4, decode serves a chunk only once it has arrived.

LMCache lists a chunk as soon as it has room for it, and tells the next sender that it has been
sent. With this each WRITE notifies decode of its slots. Until then a chunk is hidden from lookups,
and any sender of it is told to write it. Its slot stays until every one of them has notified.
"""

import array
import logging
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ._patching import around

WRITTEN = b"stile-pd"
SLOTS_FOR_A_WRITE = 500  # So that they fit a notification that goes with the WRITE.
_Call = Callable[..., Any]


@dataclass
class _Held:
    """A chunk cannot free itself without its allocator. A reference would be anyone's to drop."""

    chunk: Any
    allocator: Any
    writers: int = 1
    has_arrived: bool = False


class _Chunks(dict[Any, Any]):
    """Decode's, by key. LMCache holds its `data_lock` for every call."""

    def __init__(self, agent: Any):
        super().__init__()
        self.allocating_thread: int | None = None
        self._agent = agent
        self._held: dict[int, _Held] = {}  # By slot.

    def __setitem__(self, key: Any, chunk: Any) -> None:
        super().__setitem__(key, chunk)
        self._held[chunk.meta.address] = _Held(chunk, chunk.parent_allocator)
        chunk.parent_allocator = None

    def get(self, key: Any, default: Any = None) -> Any:
        self.hear()
        is_hidden = self.allocating_thread != threading.get_ident() and self._awaited(key)
        return default if is_hidden else super().get(key, default)

    def add_writer(self, key: Any) -> int | None:
        """The slot to write, or None if the chunk has arrived."""
        if (held := self._awaited(key)) is None:
            return None
        held.writers += 1
        return int(held.chunk.meta.address)

    def hear(self) -> None:
        for notes in self._agent.get_new_notifs().values():
            for note in notes:
                if note.startswith(WRITTEN):
                    for slot in array.array("Q", note[len(WRITTEN) :]):
                        self._end_write(slot)

    def _awaited(self, key: Any) -> _Held | None:
        held = self._held.get(self[key].meta.address) if key in self else None
        return None if held is None or held.has_arrived else held

    def _end_write(self, slot: int) -> None:
        if (held := self._held.get(slot)) is None:
            return
        held.has_arrived = True
        held.writers -= 1
        if held.writers == 0:
            del self._held[slot]
            held.chunk.ref_count_up()
            held.chunk.parent_allocator = held.allocator
            held.chunk.ref_count_down()  # This frees it, if its last user has gone meanwhile.


def guard(module: Any) -> None:
    owner = getattr(module, "PDBackend", None)
    hooks = "_init_sender", "_init_receiver", "_allocate_and_put", "allocate"
    if not all(hasattr(owner, name) for name in hooks):
        log = logging.getLogger("stile.compat")
        log.warning("In this LMCache, the PD backend may serve chunks whose write has failed.")
        return

    @around(owner)
    def _init_sender(self: Any, old: _Call) -> None:
        if hasattr(self.transfer_channel, "nixl_agent"):
            _notify_of_writes(self.transfer_channel)
        old()

    @around(owner)
    def _init_receiver(self: Any, old: _Call) -> None:
        if hasattr(self.transfer_channel, "nixl_agent"):
            self.data = _Chunks(self.transfer_channel.nixl_agent)
        old()

    @around(owner)
    def allocate(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        """LMCache calls nothing else while it waits for a slot."""
        if isinstance(self.data, _Chunks):
            with self.data_lock:
                self.data.hear()
        return old(*arguments, **keywords)

    @around(owner)
    def _allocate_and_put(self: Any, old: _Call, request: Any) -> Any:
        if not isinstance(self.data, _Chunks):
            return old(request)
        self.data.allocating_thread = threading.get_ident()
        try:
            answer = old(request)
        finally:
            self.data.allocating_thread = None
        listed, new_slots = set(answer.already_sent_indexes), iter(answer.remote_indexes)
        sent, slots = [], []
        with self.data_lock:
            for at, key in enumerate(map(module.CacheEngineKey.from_string, request.keys)):
                if at not in listed:
                    slots.append(next(new_slots))
                elif (slot := self.data.add_writer(key)) is None:
                    sent.append(at)
                else:
                    slots.append(slot)
        answer.already_sent_indexes, answer.remote_indexes = sent, slots
        return answer


def _notify_of_writes(channel: Any) -> None:
    write, prepare = channel.batched_write, channel.nixl_agent.make_prepped_xfer

    def make_prepped_xfer(operation: str, ours: Any, pages: Any, theirs: Any, slots: Any) -> Any:
        note = WRITTEN + array.array("Q", slots).tobytes() if operation == "WRITE" else b""
        return prepare(operation, ours, pages, theirs, slots, note)

    def batched_write(objects: Any, transfer_spec: dict[str, Any]) -> int:
        for first in range(0, len(objects), SLOTS_FOR_A_WRITE):
            part = slice(first, first + SLOTS_FOR_A_WRITE)
            slots = transfer_spec["remote_indexes"][part]
            write(objects[part], transfer_spec | {"remote_indexes": slots})
        return len(objects)

    channel.nixl_agent.make_prepped_xfer, channel.batched_write = make_prepped_xfer, batched_write
