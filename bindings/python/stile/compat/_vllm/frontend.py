"""The API server never gives its engine a request id that it has given before.

It forgets a request that it aborts at once, while the engine may have outputs for it on their way.
The next request of that id would get them, and with them the other prompt's blocks.
"""

import contextlib
import uuid
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Any

from .._patching import around

# An output is on its way for a step or two, and not while so many other requests end.
_MOST_REMEMBERED = 1 << 16
_Call = Callable[..., Any]


class _Ids:
    def __init__(self) -> None:
        self.running: dict[str, str] = {}  # The engine's, by the client's.
        self._ended: OrderedDict[str, None] = OrderedDict()

    def begin(self, client: str) -> str:
        is_used = client in self._ended or client in self.running
        name = self.running[client] = f"{client}-{uuid.uuid4().hex}" if is_used else client
        return name

    def end(self, client: str, name: str) -> None:
        if self.running.get(client) == name:
            del self.running[client]
        self._ended[client] = None
        self._ended.move_to_end(client)
        if len(self._ended) > _MOST_REMEMBERED:
            self._ended.popitem(last=False)


def guard(module: Any) -> None:
    def ids_of(server: Any) -> _Ids:
        if not hasattr(server, "_stile"):
            server._stile = _Ids()
        ids: _Ids = server._stile
        return ids

    @around(module.AsyncLLM)
    async def generate(
        self: Any,
        old: _Call,
        prompt: Any,
        sampling_params: Any,
        request_id: str,
        *arguments: Any,
        **keywords: Any,
    ) -> AsyncIterator[Any]:
        has_connector = self.vllm_config.kv_transfer_config is not None
        name = ids_of(self).begin(request_id) if has_connector else request_id
        try:
            outputs = old(prompt, sampling_params, name, *arguments, **keywords)
            async with contextlib.aclosing(outputs):
                async for output in outputs:
                    output.request_id = request_id
                    yield output
        finally:
            if has_connector:
                ids_of(self).end(request_id, name)

    @around(module.AsyncLLM)
    def abort(self: Any, old: _Call, request_id: str | Iterable[str]) -> Any:
        known = self.output_processor.request_states, self.output_processor.parent_requests
        names = [request_id] if isinstance(request_id, str) else request_id
        running = ids_of(self).running
        return old([at if any(at in it for it in known) else running.get(at, at) for at in names])
