"""A plugin that keeps vLLM from answering a request with another's cache.

vLLM finds it by the entry point in site-packages/. Most of it needs vLLM's private calls, so that
part is used only with the version that it is tested with.
"""

import functools
from collections.abc import Callable
from importlib import import_module
from typing import Any

from .. import _versions
from .._patching import around, when_imported
from . import frontend, mooncake, nixl, other_versions, scheduler

_GUARDS = {"NixlConnector": nixl.guard, "MooncakeConnector": mooncake.guard}


def register() -> None:
    is_tested = _versions.version_of("vllm") in _versions.VLLM
    if not is_tested and not (0, 10) <= import_module("vllm").__version_tuple__[:2] < (0, 17):
        return
    factory = import_module("vllm.distributed.kv_transfer.kv_connector.factory").KVConnectorFactory
    if is_tested:
        find = factory.get_connector_class
        factory.get_connector_class = staticmethod(lambda config: _guarded(find(config)))
        when_imported("vllm.v1.engine.async_llm", frontend.guard)
    else:  # It starts only with the override.
        load = factory._registry["NixlConnector"]
        keeping = functools.cache(lambda: other_versions.keeping_blocks(load()))
        factory._registry["NixlConnector"] = keeping


def _guarded(connector: Any) -> Any:
    guard = _GUARDS.get(connector.__name__)
    if guard is not None and not hasattr(connector, scheduler.GUARDED):
        guard(import_module(connector.__module__))
        scheduler.guard_connector(connector)
        scheduler.guard()
        _refuse_pipelines(connector)
        _versions.guarded_connectors.add(connector.__module__)
    return connector


def _refuse_pipelines(connector: Any) -> None:
    """Both connectors find a rank's peer by its tensor-parallel rank alone."""

    @around(connector, "__init__")
    def make(self: Any, old: Callable[..., None], vllm_config: Any, role: Any) -> None:
        if vllm_config.parallel_config.pipeline_parallel_size > 1:
            _versions.refuse("This connector of vLLM gives every pipeline stage the first's layers")
        old(vllm_config, role)
