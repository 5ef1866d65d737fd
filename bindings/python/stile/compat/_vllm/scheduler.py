"""What vLLM's scheduler must keep to, whichever connector fills its blocks.

An id names one request, and a handoff serves one prompt. Blocks are not freed while a transfer may
fill them, and are not used unless every rank vouches for that transfer.
"""

import array
import copy
import functools
import hashlib
import itertools
import logging
import math
import uuid
from collections.abc import Callable, Iterable, Iterator
from importlib import import_module
from typing import Any

from .._patching import around

GUARDED = "_is_guarded_by_stile"
# Marks a connector in which nothing but the request's id tells one handoff from another.
BY_ID = "_finds_handoffs_by_id"
# Marks one that takes decode's cache to be laid out as prefill's is, and never checks.
ONE_LAYOUT = "_needs_equal_layouts"
# A connector's method that puts handoffs where decode reads them, if that is not the cache itself.
SAVE = "_save_handoffs"
_Call = Callable[..., Any]
_SOUND = "\0sound"
_PROMPT, _LAYOUT, _DROPPED = "stile_prompt", "stile_layout", "stile_dropped_blocks"
_IS_INCOMPLETE = "_handoff_lacks_blocks"
_NULL_BLOCK = 0  # vLLM puts it in place of a block that a sliding window has left behind.
_log = logging.getLogger("vllm.stile")


def report(ended: set[str], failed: set[str]) -> set[str]:
    """A rank's `finished_recving`. vLLM passes on only the names that every rank has given."""
    return ended | {name + _SOUND for name in ended - failed}


class _Guard:
    """Each public method stands in for the scheduler's, which is its first argument."""

    def __init__(self, scheduler: Any):
        self._scheduler = scheduler
        self._statuses = import_module("vllm.v1.request").RequestStatus
        self._ours: dict[str, str] = {}  # By the client's id, for unfinished requests.
        self._clients: dict[str, str] = {}  # The other way.
        self._just_finished: dict[str, str] = {}  # Likewise, until the step's outputs are made.
        self._filling: set[str] = set()
        self._saving: set[str] = set()  # Those of them that have ended, and a connector has kept.
        self._filled: dict[str, Any] = {}  # Until they run.

    def add_request(self, add: _Call, request: Any) -> None:
        name, params = request.request_id, request.kv_transfer_params or {}
        if params.get("do_remote_prefill") and params.get(_PROMPT) not in (None, _digest(request)):
            # Prefill's reply to a list of prompts has the handoff of only the first.
            _log.warning("The handoff of %s is another prompt's. Computing it here.", name)
            request.kv_transfer_params = None
        elif params.get(_LAYOUT) and params[_LAYOUT] not in _layouts(self._scheduler.vllm_config):
            _log.warning("Unlike this server, prefill has %s. Computing it here.", params[_LAYOUT])
            request.kv_transfer_params = None
        elif params.get(_DROPPED) and params[_DROPPED] > self._needless_blocks(request):
            _log.warning("Prefill has dropped blocks that %s needs. Computing it here.", name)
            setattr(request, _IS_INCOMPLETE, True)
        if params.get("do_remote_prefill") and not params.get("remote_request_id"):
            params["remote_request_id"] = name
        # If it can, prefill keeps the id, by which a decode without this plugin frees the blocks.
        is_taken = name in self._scheduler.requests or name in self._scheduler.finished_req_ids
        may_keep = params.get("do_remote_decode") and not _has(self._scheduler.connector, BY_ID)
        if is_taken or not may_keep:
            request.request_id = f"{name}-{uuid.uuid4().hex}"
        self._ours[name], self._clients[request.request_id] = request.request_id, name
        add(request)

    def finish_requests(self, finish: _Call, names: str | Iterable[str], status: Any) -> None:
        names = [names] if isinstance(names, str) else names
        finish([self._ours[name] for name in names if name in self._ours], status)

    def connector_finished(self, finished: _Call, request: Any) -> tuple[bool, Any]:
        name = request.request_id
        client = self._just_finished[name] = self._clients.pop(name)
        if self._ours.get(client) == name:
            del self._ours[client]
        self._filled.pop(name, None)
        self._scheduler.finished_recving_kv_req_ids.discard(name)
        keeps_blocks, reply = finished(request)
        if keeps_blocks and name in self._filling:
            self._saving.add(name)
        return keeps_blocks or name in self._filling, reply

    def has_finished_requests(self, has: _Call) -> bool:
        """Keeps the engine stepping until an aborted request's transfer has been seen to end."""
        return bool(has() or self._filling)

    def schedule(self, schedule: _Call) -> Any:
        # vLLM stops at the first request that gets no blocks, and these may hold them all.
        filled = [(request, request.priority) for request in self._filled.values()]
        if filled:
            self._scheduler.waiting.remove_requests(list(self._filled.values()))
        for request, _ in reversed(filled):
            request.priority = -math.inf  # A queue by priority has no other head.
            self._scheduler.waiting.prepend_request(request)
        step = schedule()
        for request, priority in filled:
            request.priority = priority
        for name in self._filled.keys() & step.num_scheduled_tokens.keys():
            del self._filled[name]
        for connector, its_step in _guarded(self._scheduler.connector, step.kv_connector_metadata):
            reads = its_step.reqs_to_recv
            self._filling.update(name for name in reads if reads[name].local_block_ids)
            if hasattr(connector, SAVE):
                getattr(connector, SAVE)(its_step, self._whole_handoffs(step))
        return step

    def update_from_kv_xfer_finished(self, update: _Call, output: Any) -> None:
        reported = output.finished_recving or set()
        # Any others are of a connector that shares a MultiConnector with a guarded one.
        output.finished_recving = {it for it in reported - self._filling if _SOUND not in it}
        if saved := self._saving.intersection(output.finished_sending or ()):
            self._saving -= saved
            output.finished_sending = output.finished_sending - saved
        for name in self._filling & reported:
            self._filling.remove(name)
            request = self._scheduler.requests[name]
            if name in self._saving:
                self._saving.remove(name)  # vLLM frees its blocks when that connector is done.
            elif request.is_finished():
                self._scheduler._free_blocks(request)
            elif name + _SOUND in reported:
                output.finished_recving.add(name)
                self._filled[name] = request
            else:
                _log.warning("The cache of %s expired or did not arrive. Computing it here.", name)
                self._scheduler.kv_cache_manager.free(request)
                request.status = self._statuses.WAITING
        update(output)

    def update_waiting_for_remote_kv(self, update: _Call, request: Any) -> bool:
        """vLLM offers all the blocks to later prompts, even those that prefill had dropped."""
        if not update(request):
            return False
        if dropped := (request.kv_transfer_params or {}).get(_DROPPED):
            manager = self._scheduler.kv_cache_manager
            for block in manager.coordinator.get_blocks(request.request_id)[0][:dropped]:
                manager.block_pool._maybe_evict_cached_block(block)
        return True

    def update_from_output(self, update: _Call, step: Any, output: Any) -> Any:
        # A step may have been scheduled before its request ended. vLLM would end a handoff again.
        counts, step = step.num_scheduled_tokens, copy.copy(step)
        step.num_scheduled_tokens = {name: counts[name] for name in counts if name in self._clients}
        batches = update(step, output)
        for batch in batches.values():
            for each in batch.outputs:
                each.request_id = self._for_client(each.request_id)
            if batch.finished_requests:
                batch.finished_requests = set(map(self._for_client, batch.finished_requests))
        self._just_finished.clear()
        return batches

    def _needless_blocks(self, request: Any) -> int:
        """Those before all that the prompt's last token attends to. Decode computes that token.

        Prefill drops more with each step that it takes beyond the prompt.
        """
        manager = self._scheduler.kv_cache_manager.coordinator.single_type_managers[0]
        last, first = request.num_prompt_tokens - 1, 0
        if window := getattr(manager, "sliding_window", None):
            first = max(last - window + 1, 0)
        elif chunk := getattr(manager, "attention_chunk_size", None):
            first = last - last % chunk
        return int(first // manager.block_size)

    def _whole_handoffs(self, step: Any) -> Iterator[tuple[str, list[int]]]:
        """The prompts for decode that this step computes to their end, with their blocks."""
        cached = step.scheduled_cached_reqs
        resumed = set(itertools.compress(cached.req_ids, cached.resumed_from_preemption))
        for name, count in step.num_scheduled_tokens.items():
            request = self._scheduler.requests[name]
            beyond = request.num_computed_tokens - request.num_prompt_tokens  # After this step.
            is_last = beyond >= 0 and (beyond < count or name in resumed)
            if is_last and (request.kv_transfer_params or {}).get("do_remote_decode"):
                yield name, self._scheduler.kv_cache_manager.get_block_ids(name)[0]

    def _for_client(self, name: str) -> str:
        return self._clients[name] if name in self._clients else self._just_finished[name]


def _digest(request: Any) -> str:
    return hashlib.blake2b(array.array("q", request.prompt_token_ids), digest_size=16).hexdigest()


def _layouts(config: Any) -> tuple[str, str]:
    """What every connector needs to be equal at both ends, and what one of `ONE_LAYOUT` does."""
    ranks, cache = config.parallel_config.tensor_parallel_size, config.cache_config
    aliases = {"auto": config.model_config.dtype, "fp8": "fp8_e4m3"}
    kind = f"a cache of {aliases.get(cache.cache_dtype, cache.cache_dtype)}"
    return kind, f"{kind}, {ranks} rank(s) and blocks of {cache.block_size} tokens"


def _has(connector: Any, mark: str) -> bool:
    inner = getattr(connector, "_connectors", ())  # A MultiConnector's.
    return hasattr(connector, mark) or any(_has(each, mark) for each in inner)


def _guarded(connector: Any, step: Any) -> Iterator[tuple[Any, Any]]:
    """Each guarded connector, with its own part of the step."""
    if hasattr(connector, GUARDED):
        yield connector, step
    elif _has(connector, GUARDED):
        for inner, its_step in zip(connector._connectors, step.metadata, strict=True):
            yield from _guarded(inner, its_step)


def guard_connector(owner: Any) -> None:
    setattr(owner, GUARDED, True)

    @around(owner)
    def get_num_new_matched_tokens(self: Any, old: _Call, request: Any, computed: int) -> Any:
        """No cache has a prompt's logprobs. The connector then only has prefill free its blocks."""
        wants_logprobs = getattr(request.sampling_params, "prompt_logprobs", None) is not None
        if wants_logprobs or hasattr(request, _IS_INCOMPLETE):
            return 0, False
        return old(request, computed)

    @around(owner)
    def request_finished(self: Any, old: _Call, request: Any, blocks: list[int]) -> Any:
        """Decode takes the last blocks for the prompt's last, so none beyond it is offered."""
        config = self.connector_scheduler.vllm_config
        count = math.ceil(request.num_prompt_tokens / config.cache_config.block_size)
        keeps_blocks, reply = old(request, blocks[:count])
        if keeps_blocks:
            reply[_PROMPT], reply[_DROPPED] = _digest(request), blocks.count(_NULL_BLOCK)
            kind, whole = _layouts(config)
            reply[_LAYOUT] = whole if hasattr(self, ONE_LAYOUT) else kind
        return keeps_blocks, reply


@functools.cache
def guard() -> None:
    owner = import_module("vllm.v1.core.sched.scheduler").Scheduler
    public = "add_request", "finish_requests", "schedule", "update_from_output"
    private = "_connector_finished", "_update_from_kv_xfer_finished"
    for name in (*public, "has_finished_requests", *private, "_update_waiting_for_remote_kv"):
        around(owner)(_forwarding(name))


def _forwarding(name: str) -> _Call:
    def method(self: Any, old: _Call, *arguments: Any) -> Any:
        if not _has(self.connector, GUARDED):
            return old(*arguments)
        if not hasattr(self, "_stile"):
            self._stile = _Guard(self)
        return getattr(self._stile, name.lstrip("_"))(old, *arguments)

    method.__name__ = name
    return method
