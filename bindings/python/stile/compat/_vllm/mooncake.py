"""Mooncake's connector, in which decode asks prefill to write, reports what really happened."""

import time
from collections.abc import Callable
from typing import Any

from .._patching import around
from .scheduler import report

# Decode stops waiting for prefill's answer after a minute, though the write may go on.
_ANSWERED_WITHIN_S = 59
_Call = Callable[..., Any]


def guard(module: Any) -> None:
    owner = module.MooncakeConnectorWorker
    failed: set[str] = set()

    @around(owner)
    def get_finished(self: Any, old: _Call) -> tuple[Any, Any]:
        sent, ended = old()
        names = report(ended or set(), failed)
        failed.difference_update(names)
        return sent, names or None

    # Older connectors have other private calls.
    if not hasattr(getattr(module, "RecvReqMeta", None), "remote_request_id"):
        raise RuntimeError("Stile's plugin needs a Mooncake connector that has remote_request_id")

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
        began_at = time.monotonic()
        await old(path, requests)
        names = {request[0] for request in requests} - self.finished_recving_reqs
        if time.monotonic() - began_at < _ANSWERED_WITHIN_S:
            failed.update(names)
            self.finished_recving_reqs.update(names)
