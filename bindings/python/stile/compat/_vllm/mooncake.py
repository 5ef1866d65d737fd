"""Mooncake's connector, in which decode asks prefill to write, reports what really happened.

Decode stops waiting for an answer after a minute, though the write may go on, or be yet to begin.
It then restarts its engine under a new name. Nothing that was asked for by the old name can land,
whatever prefill does, so the blocks may be used again.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import Any

from ... import _core
from .._patching import around
from .scheduler import BY_ID, ONE_LAYOUT, report

_ANSWERED_WITHIN_S = 59
_Call = Callable[..., Any]


class _Handoffs(dict[str, Any]):
    """Prefill's, by id. The connector forgets those that it deletes just before an exception."""

    def __init__(self) -> None:
        super().__init__()
        self._deleted: set[str] = set()

    def __delitem__(self, name: str) -> None:
        super().__delitem__(name)
        self._deleted.add(name)

    def take_deleted(self) -> set[str]:
        deleted, self._deleted = self._deleted, set()
        return deleted


class _Rank:
    def __init__(self, worker: Any):
        self.failed: set[str] = set()
        self.is_down = False
        self.restarting = asyncio.Lock()
        self._worker = worker
        worker.rpc_port = self._tagged_port()

    def _tagged_port(self) -> int:
        """It leads to this engine alone, even where another comes by the same port."""
        running = self._worker.engine._running()
        return _core.tagged_port(running.port, running.node.address.incarnation)

    def restart(self) -> None:
        worker, engine = self._worker, self._worker.engine
        starts = worker.kv_caches_base_addr
        sizes = [worker.block_len * worker.num_blocks] * len(starts)
        engine.batch_unregister_memory(starts)  # It waits for this rank's own writes.
        self.is_down, port = True, worker.rpc_port
        while port == worker.rpc_port:
            engine._finalize()
            if engine.initialize(worker.hostname, "P2PHANDSHAKE", "", "") != 0:
                return
            port = self._tagged_port()
        worker.rpc_port = port
        self.is_down = engine.batch_register_memory(starts, sizes) != 0


def guard(module: Any) -> None:
    owner = module.MooncakeConnectorWorker
    # Older connectors have other private calls.
    if not hasattr(getattr(module, "RecvReqMeta", None), "remote_request_id"):
        raise RuntimeError("Stile's plugin needs a Mooncake connector that has remote_request_id")
    setattr(module.MooncakeConnector, BY_ID, True)
    setattr(module.MooncakeConnector, ONE_LAYOUT, True)

    @around(owner)
    def register_kv_caches(self: Any, old: _Call, caches: Any) -> None:
        self._stile, self.reqs_need_send = _Rank(self), _Handoffs()
        old(caches)

    @around(owner)
    async def fetch_finished_sending_reqs(self: Any, old: _Call) -> Any:
        await old()
        return self.reqs_need_send.take_deleted()

    @around(owner)
    def _build_transfer_params(self: Any, old: _Call, requests: Any, meta: Any) -> Any:
        """Each of a request's `n` completions asks for the handoff, which is deleted only once."""
        meta.request_ids = list(dict.fromkeys(meta.request_ids))
        return old(requests, meta)

    @around(owner)
    def get_finished(self: Any, old: _Call) -> tuple[Any, Any]:
        sent, ended = old()
        names = report(ended or set(), self._stile.failed)
        self._stile.failed.difference_update(names)
        return sent, names or None

    @around(owner)
    async def send_kv_to_decode(self: Any, old: _Call, meta: Any) -> None:
        try:
            if expired := set(meta.request_ids) - self.reqs_need_send.keys():
                raise RuntimeError(f"the blocks of {expired} are gone")  # It would answer "done".
            await old(meta)
        except Exception:
            expires_at = time.perf_counter() + module.VLLM_MOONCAKE_ABORT_REQUEST_TIMEOUT
            for name in self.reqs_need_send.keys() & meta.request_ids:
                if self.reqs_need_send[name].ready.is_set():
                    self.reqs_need_send[name].expire_time = expires_at
            raise

    @around(owner)
    async def receive_kv(self: Any, old: _Call, path: str, requests: Any) -> None:
        rank = self._stile
        async with rank.restarting:
            if rank.is_down:
                await asyncio.to_thread(rank.restart)
        began_at, port = time.monotonic(), self.rpc_port
        await old(path, requests)
        # The scheduler waits only for those that have blocks.
        self.finished_recving_reqs -= {name for name, _, blocks in requests if not blocks}
        names = {name for name, _, blocks in requests if blocks} - self.finished_recving_reqs
        if names and time.monotonic() - began_at >= _ANSWERED_WITHIN_S:
            async with rank.restarting:
                if port == self.rpc_port:
                    log = logging.getLogger("vllm.stile")
                    log.warning("Prefill at %s is silent. Restarting the transfer engine.", path)
                    await asyncio.to_thread(rank.restart)
        rank.failed.update(names)
        self.finished_recving_reqs.update(names)
