"""In the asynchronous PD backend of LMCache 0.4, decode lists a chunk only once it has arrived.

LMCache lists a chunk as soon as it has room for it, in place of any other of that key. It frees
that one's slot, which a request may be about to read or a sender still be writing. With this a new
chunk is kept aside until its sender says that the WRITE has succeeded, or can no longer land.
A request that is cancelled or rolled back frees only the chunks that nobody else has a claim on.
"""

import asyncio
import contextlib
import contextvars
import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from ._lmcache_outcomes import Listener, Teller
from ._patching import around

_AGENT = "stile_agent"  # In a message to decode: the agent that its sender would write to.
_READER = object()  # Its claim lasts until it removes the chunk, as every reader does.
_Call = Callable[..., Any]
# The sender's message that this task of decode is handling.
_message: contextvars.ContextVar[dict[str, Any]] = contextvars.ContextVar("message")
_log = logging.getLogger("stile.compat")


@dataclass
class _Awaited:
    key: Any
    chunk: Any
    request: object
    task: object  # The one that allocated it.


class _Decode:
    """The chunks that are kept aside. Hold LMCache's `data_lock` for every call."""

    def __init__(self, backend: Any):
        self._backend = backend
        self._awaited: dict[int, _Awaited] = {}  # By slot.
        self._wanted: dict[Any, set[int]] = {}  # By key, the slots allocated since its removal.
        self._claims: dict[Any, set[object]] = {}  # By listed key, who brought or is reading it.
        self._listener = Listener(backend.transfer_channel.nixl_agent)

    def expect(self, key: Any, chunk: Any, request: object) -> None:
        self._awaited[chunk.meta.address] = _Awaited(key, chunk, request, asyncio.current_task())
        self._wanted.setdefault(key, set()).add(chunk.meta.address)

    def claim(self, key: Any, claimant: object) -> None:
        if key in self._backend.data:
            self._claims.setdefault(key, set()).add(claimant)

    def withdraw(self, key: Any, request: object) -> bool:
        """Whether that has freed the listed chunk."""
        for slot in list(self._wanted.get(key, ())):
            if self._awaited[slot].request == request:
                self._stop_wanting(key, slot)
        if (claims := self._claims.get(key)) is None:
            return False
        claims.discard(request)
        if not claims:
            del self._claims[key]
            self._backend.data.pop(key).ref_count_down()
        return not claims

    def remove(self, key: Any) -> bool:
        self._wanted.pop(key, None)
        self._claims.get(key, set()).clear()
        return self.withdraw(key, _READER)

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


def guard(module: Any) -> None:
    owner: Any = getattr(module, "PDBackendAsync", None)
    hooks = ["_init_sender", "_init_receiver", "_async_remote_allocate", "_handle_alloc_request"]
    hooks += ["_async_allocate_and_put", "allocate", "put", "contains", "get_blocking", "remove"]
    if not all(hasattr(owner, name) for name in hooks):
        _log.warning("In this LMCache, the PD backend may serve chunks that have not been written.")
        return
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
            self._stile = _Decode(self)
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
                is_freed = self._stile.remove(key)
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
                self._stile.claim(key, _READER)
        return old(key)

    def having_heard(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        if self._stile:
            with self.data_lock:
                self._stile.hear()
        return old(*arguments, **keywords)

    for name in ("allocate", "contains"):
        around(owner, name)(having_heard)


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
