"""A plugin for vLLM before 0.17, whose scheduler may free blocks that a READ is to fill.

When a request is aborted, vLLM gives its blocks to another at once, and the READ then overwrites
that one's cache. No transport can stop that, since vLLM may even post the READ afterwards. But a
connector may ask the scheduler to keep a request's blocks, and this makes NIXL's connector do so.
vLLM finds it by the entry point in site-packages/.
"""

import functools
from importlib import import_module
from typing import Any

_CONNECTOR = "NixlConnector"


def register() -> None:
    if (0, 10) <= import_module("vllm").__version_tuple__[:2] < (0, 17):
        factory = import_module("vllm.distributed.kv_transfer.kv_connector.factory")
        loaders = factory.KVConnectorFactory._registry
        load = loaders[_CONNECTOR]
        loaders[_CONNECTOR] = functools.cache(lambda: _keeping_blocks(load()))


def _keeping_blocks(base: type[Any]) -> type[Any]:
    if not hasattr(base, "update_connector_output"):  # It would never hear that a READ has ended.
        return base

    # It has no __init__, since vLLM inspects that one's signature.
    class NixlConnector(base):  # type: ignore[misc]
        @functools.cached_property
        def _is_aborted(self) -> dict[str, bool]:
            """For each request whose blocks some rank has yet to fill."""
            return {}

        def build_connector_meta(self, scheduler_output: Any) -> Any:
            step = super().build_connector_meta(scheduler_output)
            for name, read in step.reqs_to_recv.items():
                if read.local_block_ids:
                    self._is_aborted[name] = False
            return step

        def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
            keeps_blocks, reply = super().request_finished(request, block_ids)
            if request.request_id in self._is_aborted:
                self._is_aborted[request.request_id] = keeps_blocks = True
            return keeps_blocks, reply

        def update_connector_output(self, output: Any) -> None:
            super().update_connector_output(output)
            filled = set(output.finished_recving or ())
            if aborted := {name for name in filled if self._is_aborted.pop(name, False)}:
                output.finished_recving = filled - aborted
                # These are the ones whose blocks the scheduler frees.
                output.finished_sending = aborted.union(output.finished_sending or ())

    return NixlConnector
