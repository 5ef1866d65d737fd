"""A plugin that keeps vLLM from answering a request with another's cache.

vLLM finds it by the entry point in site-packages/. Most of it needs vLLM's private calls, so that
part is used only with the version that it is tested with.
"""

import functools
import logging
from importlib import import_module
from typing import Any

from .._patching import when_imported
from . import frontend, mooncake, nixl, other_versions, scheduler

_TESTED = 0, 10, 2
_GUARDS = {"NixlConnector": nixl.guard, "MooncakeConnector": mooncake.guard}


def register() -> None:
    version = import_module("vllm").__version_tuple__[:3]
    absent = "expired blocks, repeated request ids, a full cache, or Mooncake's connector"
    if (0, 10) <= version[:2] < (0, 17):
        module = import_module("vllm.distributed.kv_transfer.kv_connector.factory")
        factory = module.KVConnectorFactory
        if version == _TESTED:
            find = factory.get_connector_class
            factory.get_connector_class = staticmethod(lambda config: _guarded(find(config)))
            when_imported("vllm.v1.engine.async_llm", frontend.guard)
            return
        load = factory._registry["NixlConnector"]
        keeping = functools.cache(lambda: other_versions.keeping_blocks(load()))
        factory._registry["NixlConnector"] = keeping
    logging.getLogger("vllm.stile").warning(
        "This is not vLLM 0.10.2, so Stile's plugin has no guard for %s.", absent
    )


def _guarded(connector: Any) -> Any:
    guard = _GUARDS.get(connector.__name__)
    if guard is not None and not hasattr(connector, scheduler.GUARDED):
        guard(import_module(connector.__module__))
        scheduler.guard_connector(connector)
        scheduler.guard()
    return connector
