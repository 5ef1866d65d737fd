"""In the asynchronous PD backend of LMCache, decode lists a chunk only once it has arrived.

LMCache lists a chunk as soon as it has room for it. Version 0.4 then frees any other of that key,
which a request may be about to read or a sender still be writing. Version 0.5 tells the next sender
that it has been sent. With this a new chunk is kept aside until its sender says that the WRITE has
succeeded, or can no longer land.
A request that is cancelled or rolled back frees only the chunks that nobody else has a claim on.
"""

import asyncio
import contextlib
import contextvars
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

from ._lmcache_outcomes import Listener, Teller
from ._patching import around

_AGENT = "stile_agent"  # In a message to decode: the agent that its sender would write to.
_READ_REQUESTS_KEPT = 1024  # For each chunk, since a busy prefix may never be free.
_Call = Callable[..., Any]
# The sender's message that this task of decode is handling.
_message: contextvars.ContextVar[dict[str, Any]] = contextvars.ContextVar("message")


@dataclass
class _Awaited:
    key: Any
    chunk: Any
    request: object
    task: object  # The one that allocated it.


@dataclass
class _Claims:
    """On a listed chunk. A reader does not say which request it is, so reads are only counted."""

    requests: list[object] = field(default_factory=list)  # Those that brought or share it.
    reads: int = 0
    is_being_read: bool = False  # Every reader ends by removing the chunk.


class _Decode:
    """The chunks that are kept aside. Hold LMCache's `data_lock` for every call."""

    def __init__(self, backend: Any, *, counts_requests: bool):
        self._backend, self._counts_requests = backend, counts_requests
        self._awaited: dict[int, _Awaited] = {}  # By slot.
        self._wanted: dict[Any, set[int]] = {}  # By key, the slots allocated since its removal.
        self._claims: dict[Any, _Claims] = {}  # By listed key.
        self._listener = Listener(backend.transfer_channel.nixl_agent)

    def expect(self, key: Any, chunk: Any, request: object) -> None:
        self._awaited[chunk.meta.address] = _Awaited(key, chunk, request, asyncio.current_task())
        self._wanted.setdefault(key, set()).add(chunk.meta.address)

    def claim(self, key: Any, request: object) -> bool:
        """Whether the chunk is listed. If so, it stays until that request has read it or ended."""
        if key in self._claims:
            self._claims[key].requests.append(request)
        return key in self._claims

    def begin_read(self, key: Any) -> None:
        if key in self._claims:
            self._claims[key].is_being_read = True

    def withdraw(self, key: Any, request: object) -> bool:
        """Whether that has freed the listed chunk."""
        for slot in list(self._wanted.get(key, ())):
            if self._awaited[slot].request == request:
                self._stop_wanting(key, slot)
        if (claims := self._claims.get(key)) and request in claims.requests:
            claims.requests.remove(request)
        return self._free_if_unclaimed(key)

    def end_read(self, key: Any) -> bool:
        """Likewise. An LMCache that does not count requests ends them all at the first reader."""
        if not self._counts_requests:
            self._wanted.pop(key, None)
        if claims := self._claims.get(key):
            claims.is_being_read = False
            claims.reads += 1 if self._counts_requests else len(claims.requests)
            if claims.reads > _READ_REQUESTS_KEPT and claims.requests:
                claims.reads -= 1
                del claims.requests[0]
        return self._free_if_unclaimed(key)

    def _free_if_unclaimed(self, key: Any) -> bool:
        claims = self._claims.get(key)
        if claims is None or claims.is_being_read or len(claims.requests) > claims.reads:
            return False
        del self._claims[key]
        self._backend.data.pop(key).ref_count_down()
        return True

    def undo_allocation(self) -> None:
        """That of this task, whose slots no sender has been told."""
        task = asyncio.current_task()
        self._end([at for at, each in self._awaited.items() if each.task is task], arrived=False)

    def hear(self) -> None:
        for slots, arrived in self._listener.ended():
            self._end(slots, arrived=arrived)

    def _end(self, slots: Iterable[int], *, arrived: bool) -> None:
        for slot in slots:
            if (awaited := self._awaited.pop(slot, None)) is None:
                continue
            is_good = self._stop_wanting(awaited.key, slot) and arrived
            if is_good and awaited.key not in self._backend.data:
                self._backend.data[awaited.key] = awaited.chunk
                self._claims[awaited.key] = _Claims()
            else:
                awaited.chunk.ref_count_down()
            if is_good:
                self.claim(awaited.key, awaited.request)

    def _stop_wanting(self, key: Any, slot: int) -> bool:
        """Whether it was wanted."""
        if slot not in (wanted := self._wanted.get(key, set())):
            return False
        wanted.remove(slot)
        if not wanted:
            del self._wanted[key]
        return True


def guard(module: Any, *, counts_requests: bool) -> None:
    owner = module.PDBackendAsync
    owner._stile = None

    @around(owner)
    def _init_sender(self: Any, old: _Call) -> None:
        if hasattr(self.transfer_channel, "nixl_agent"):
            _notify_of_outcomes(self.transfer_channel)
            # Decode's answers go to this id and name no request, so no successor may have it.
            self.local_id = self.transfer_channel.nixl_agent.name
        old()

    @around(owner)
    def _init_receiver(self: Any, old: _Call) -> None:
        if hasattr(self.transfer_channel, "nixl_agent"):
            self._stile = _Decode(self, counts_requests=counts_requests)
        old()

    @around(owner)
    async def _async_remote_allocate(self: Any, old: _Call, receiver_id: str, message: Any) -> Any:
        if hasattr(self.transfer_channel, "nixl_agent"):
            decode = self.transfer_channel.remote_xfer_handlers_dict[receiver_id]
            message = module.msgspec.to_builtins(message) | {_AGENT: decode._owner}
        return await old(receiver_id, message)

    @around(owner)
    async def _handle_alloc_request(
        self: Any, old: _Call, socket: Any, identity: bytes, payload: bytes
    ) -> Any:
        with contextlib.suppress(Exception):  # LMCache answers what it cannot read.
            _message.set(dict(module.msgspec.msgpack.decode(payload)))
        return await old(socket, identity, payload)

    @around(owner)
    async def _async_allocate_and_put(self: Any, old: _Call, request: Any) -> Any:
        # LMCache's socket reconnects to a new decode, which would never hear of the WRITE's end.
        meant = _message.get({}).get(_AGENT)
        if self._stile and meant not in (None, self.transfer_channel.nixl_agent.name):
            raise RuntimeError("This prefill would write to an earlier decode process. Restart it.")
        try:
            return await old(request)
        except BaseException:
            if self._stile:
                with self.data_lock:
                    self._stile.undo_allocation()
            raise

    @around(owner)
    def put(self: Any, old: _Call, key: Any, mem_obj: Any) -> None:
        if not self._stile:
            old(key, mem_obj)
            return
        with self.data_lock:
            self._stile.expect(key, mem_obj, _message.get({}).get("req_id"))

    @around(owner)
    def remove(self: Any, old: _Call, key: Any, *arguments: Any, **keywords: Any) -> Any:
        if not self._stile:
            return old(key, *arguments, **keywords)
        with self.data_lock:
            self._stile.hear()
            if (message := _message.get(None)) is None:
                is_freed = self._stile.end_read(key)
            else:
                is_freed = self._stile.withdraw(key, message.get("req_id"))
        if is_freed and hasattr(self, "_alloc_freed_condition") and self._recv_loop.is_running():
            asyncio.run_coroutine_threadsafe(_wake(self._alloc_freed_condition), self._recv_loop)
        return is_freed

    @around(owner)
    def get_blocking(self: Any, old: _Call, key: Any) -> Any:
        if self._stile:
            with self.data_lock:
                self._stile.hear()
                self._stile.begin_read(key)
        return old(key)

    @around(owner)
    def contains(self: Any, old: _Call, key: Any, pin: bool = False) -> Any:
        """Decode pins a chunk when it tells a sender that it has it already."""
        if not self._stile:
            return old(key, pin)
        with self.data_lock:
            self._stile.hear()
            if pin and (message := _message.get(None)) is not None:
                return self._stile.claim(key, message.get("req_id"))
        return old(key)

    @around(owner)
    def allocate(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        if self._stile:
            with self.data_lock:
                self._stile.hear()
        return old(*arguments, **keywords)


async def _wake(waiters: asyncio.Condition) -> None:
    async with waiters:
        waiters.notify_all()


def _notify_of_outcomes(channel: Any) -> None:
    write, teller = channel.async_batched_write, Teller(channel)

    async def async_batched_write(objects: Any, transfer_spec: dict[str, Any]) -> int:
        left = teller.split(objects, transfer_spec)
        try:
            while left:
                await write(*left[0])
                del left[0]
        except Exception:  # Not a task that is cancelled, since its WRITE goes on.
            teller.tell_of_failure(left)
            raise
        return len(objects)

    channel.async_batched_write = async_batched_write
