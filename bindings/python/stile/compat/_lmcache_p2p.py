"""In the P2P backend of LMCache, pages are kept for as long as a peer may write them.

LMCache asks a peer to write into its pages, and frees them after its own timeouts, though the peer
may serve the request later. With this, requests are numbered, and a peer serves none after a later
one. It serves one at a time, so an answer shows that all earlier requests are over.
"""

import collections
import contextvars
import dataclasses
import hashlib
import itertools
from collections.abc import Callable
from typing import Any

from ._patching import around

_MARK = "#stile-p2p "
_Call = Callable[..., Any]


@dataclasses.dataclass
class _Request:
    number: int
    pages: list[Any] = dataclasses.field(default_factory=list)  # Each has a count for it.
    was_repeated: bool = False
    was_given_up: bool = False

    def free(self) -> None:
        while self.pages:
            self.pages.pop().ref_count_down()


_numbers = itertools.count()
_asking: contextvars.ContextVar[_Request | None] = contextvars.ContextVar("asking", default=None)


def guard(module: Any) -> None:
    owner = module.P2PBackend
    _guard_asking(owner)
    _guard_serving(owner, module.BatchedLookupAndGetRetMsg)
    if hasattr(owner, "_handle_batched_lookup_and_put"):
        _guard_moves(owner, module.BatchedLookupAndPutRetMsg)


def _adopt(backend: Any) -> None:
    """At its first use. LMCache imports NIXL, and so this guard, in the middle of making one."""
    if not hasattr(backend, "_stile_in_doubt"):
        backend._stile_in_doubt = collections.defaultdict(list)  # Our requests, by peer.
        backend._stile_latest = {}  # The highest number that each peer's agent has asked with.
        _keep_pages(backend.transfer_channel)


def _keep_pages(channel: Any) -> None:
    indices_of = channel.get_local_mem_indices

    def get_local_mem_indices(objects: list[Any]) -> Any:
        if (request := _asking.get()) is None:
            return indices_of(objects)
        indices = indices_of(objects) if objects else []
        for page in objects:
            page.ref_count_up()
            request.pages.append(page)
        return indices

    channel.get_local_mem_indices = get_local_mem_indices


def _guard_asking(owner: Any) -> None:
    @around(owner)
    async def batched_get_non_blocking(
        self: Any, old: _Call, lookup_id: str, keys: list[Any], transfer_spec: Any = None
    ) -> Any:
        _adopt(self)
        place = self.lookup_id_to_peer_mapping.pop(lookup_id)
        in_doubt: list[_Request] = self._stile_in_doubt[place[0]]
        agent = getattr(getattr(self.transfer_channel, "nixl_agent", None), "name", "")

        async def ask(keys: list[Any]) -> Any:
            request, is_answered = _Request(next(_numbers)), False
            name = f"{lookup_id}{_MARK}{request.number} {agent}"
            self.lookup_id_to_peer_mapping[name] = place
            _asking.set(request)
            try:
                hits = await old(name, keys, transfer_spec)
                is_answered = not request.was_given_up
                return hits if is_answered else None
            finally:
                _asking.set(None)
                request.was_given_up = not is_answered
                _settle(request, in_doubt)

        # A peer that has stopped answering is first asked for nothing, or it could use up the pool.
        if any(each.was_given_up for each in in_doubt) and await ask([]) is None:
            return []
        return await ask(keys) or []

    @around(owner)
    def _ensure_peer_connection(self: Any, old: _Call, *arguments: Any, **keywords: Any) -> Any:
        if request := _asking.get():
            request.was_repeated = True
        return old(*arguments, **keywords)

    @around(owner)
    def _cleanup_memory_objects(self: Any, old: _Call, mem_objs: list[Any]) -> None:
        if request := _asking.get():
            request.was_given_up = True
        old(mem_objs)


def _settle(request: _Request, in_doubt: list[_Request]) -> None:
    in_doubt.append(request)
    if not request.was_given_up:
        for each in in_doubt:
            # Another copy of one that was repeated may yet be served.
            if each.number < request.number or (each is request and not request.was_repeated):
                each.free()
    in_doubt[:] = [each for each in in_doubt if each.pages]


def _guard_serving(owner: Any, answer: _Call) -> None:
    @around(owner)
    async def _handle_batched_lookup_and_get(self: Any, old: _Call, msg: Any) -> Any:
        _adopt(self)
        _, is_marked, tag = msg.lookup_id.rpartition(_MARK)
        number, _, agent = tag.partition(" ")
        if not is_marked or not number.isdecimal():
            return await old(msg)
        latest = self._stile_latest[agent] = max(self._stile_latest.get(agent, 0), int(number))
        # If the asker has restarted since, these are its successor's pages.
        pages = getattr(self.transfer_channel, "remote_xfer_handlers_dict", {}).get(msg.receiver_id)
        if int(number) < latest or getattr(pages, "_owner", agent) != agent or not msg.keys:
            return answer(num_hit_chunks=0)
        return await old(msg)


def _guard_moves(owner: Any, answer: _Call) -> None:
    """A move names its sender by a URL, so one that waited could read a successor's pages.

    Its agent's mark follows its offsets, where a peer without this guard does not look.
    """

    @around(owner)
    async def async_batched_submit_put_task(
        self: Any, old: _Call, keys: Any, objs: Any, transfer_spec: Any, *rest: Any, **more: Any
    ) -> Any:
        if agent := getattr(self.transfer_channel, "nixl_agent", None):
            offsets = [*transfer_spec["offsets"], _mark_of(agent.name)]
            transfer_spec = transfer_spec | {"offsets": offsets}
        return await old(keys, objs, transfer_spec, *rest, **more)

    @around(owner)
    async def _handle_batched_lookup_and_put(self: Any, old: _Call, msg: Any) -> Any:
        pages = getattr(self.transfer_channel, "remote_xfer_handlers_dict", {}).get(msg.sender_id)
        mark, known_agent = min(msg.offsets, default=0), getattr(pages, "_owner", None)
        if mark < 0 and known_agent is not None and mark != _mark_of(known_agent):
            return answer(num_read_chunks=0)
        return await old(msg)


def _mark_of(agent: str) -> int:
    """It is negative, as no offset is."""
    return ~int.from_bytes(hashlib.sha256(agent.encode()).digest()[:7], "little")
