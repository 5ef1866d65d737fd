"""In the synchronous PD backend of LMCache, decode serves a chunk only once it has arrived.

LMCache lists a chunk as soon as it has room for it, and tells the next sender that it has been
sent. With this each WRITE notifies decode of its slots. Until then a chunk is hidden from lookups,
and any sender of it is told to write it. Its slot stays until every one of them has notified.
If all their WRITEs have failed, the chunk is freed.
"""

import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ._lmcache_outcomes import Listener, Teller
from ._patching import around

_Call = Callable[..., Any]


@dataclass
class _Held:
    """A chunk cannot free itself without its allocator. A reference would be anyone's to drop."""

    key: Any
    chunk: Any
    allocator: Any
    writers: int = 1
    # Each sender's request has a reference, which a reader drops only after `data_lock`.
    requests: int = 1
    readers: int = 0  # An engine retrieves for one request at a time, and ends with `remove()`.
    has_arrived: bool = False


class _Chunks(dict[Any, Any]):
    """Decode's, by key. LMCache holds its `data_lock` for every call."""

    def __init__(self, agent: Any):
        super().__init__()
        self.allocating_thread: int | None = None
        self._listener = Listener(agent)
        self._held: dict[int, _Held] = {}  # By slot.

    def __setitem__(self, key: Any, chunk: Any) -> None:
        super().__setitem__(key, chunk)
        self._held[chunk.meta.address] = _Held(key, chunk, chunk.parent_allocator)
        chunk.parent_allocator = None

    def get(self, key: Any, default: Any = None) -> Any:
        self.hear()
        if self.allocating_thread != threading.get_ident():
            return default if self._awaited(key) else super().get(key, default)
        if held := self._find(key):
            held.requests += 1
        return super().get(key, default)

    def begin_read(self, key: Any) -> None:
        if self.get(key) and (held := self._find(key)):
            held.readers = 1

    def end_read(self, key: Any) -> None:
        if self.get(key) and (held := self._find(key)):
            held.readers, held.requests = 0, max(held.requests - 1, 0)

    def add_writer(self, key: Any) -> int | None:
        """The slot to write, or None if the chunk has arrived."""
        if (held := self._awaited(key)) is None:
            return None
        held.writers += 1
        return int(held.chunk.meta.address)

    def hear(self) -> None:
        for slots, arrived in self._listener.ended():
            for slot in slots:
                self._end_write(slot, arrived=arrived)

    def _find(self, key: Any) -> _Held | None:
        return self._held.get(self[key].meta.address) if key in self else None

    def _awaited(self, key: Any) -> _Held | None:
        held = self._find(key)
        return None if held is None or held.has_arrived else held

    def _end_write(self, slot: int, *, arrived: bool) -> None:
        if (held := self._held.get(slot)) is None:
            return
        held.has_arrived |= arrived
        held.writers -= 1
        if not arrived and held.requests > held.readers:  # Or else a reader ends this request.
            held.requests -= 1
            if not held.requests and self._find(held.key) is held:
                del self[held.key]
            if held.chunk.get_ref_count() > held.requests:
                held.chunk.ref_count_down()
        if held.writers or (held.requests and not held.has_arrived):  # That one is about to write.
            return
        del self._held[slot]
        held.chunk.ref_count_up()
        held.chunk.parent_allocator = held.allocator
        held.chunk.ref_count_down()  # This frees it, if it has no user left.


def guard(module: Any) -> None:
    owner = module.PDBackend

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
    def contains(self: Any, old: _Call, key: Any, *arguments: Any, **keywords: Any) -> Any:
        """LMCache takes for granted that what a lookup has found can be retrieved."""
        if isinstance(self.data, _Chunks) and self.data.allocating_thread != threading.get_ident():
            with self.data_lock:
                self.data.begin_read(key)
        return old(key, *arguments, **keywords)

    @around(owner)
    def get_blocking(self: Any, old: _Call, key: Any) -> Any:
        if isinstance(self.data, _Chunks):
            with self.data_lock:
                self.data.begin_read(key)
        return old(key)

    @around(owner)
    def remove(self: Any, old: _Call, key: Any, *arguments: Any, **keywords: Any) -> Any:
        if isinstance(self.data, _Chunks):
            with self.data_lock:
                self.data.end_read(key)
        return old(key, *arguments, **keywords)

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
    write, teller = channel.batched_write, Teller(channel)

    def batched_write(objects: Any, transfer_spec: dict[str, Any]) -> int:
        left = teller.split(objects, transfer_spec)
        try:
            while left:
                write(*left[0])
                del left[0]
        except Exception:
            teller.tell_of_failure(left)
            raise
        return len(objects)

    channel.batched_write = batched_write
