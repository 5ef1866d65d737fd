"""Which engines may move their caches through Stile: those whose guards have been run.

Every other version reuses pages under a transfer, as far as is known (docs/engines.md). An engine
is recognised by its code on the stack, or else by what the process has loaded, since a connector
can make its agent at any time and on any thread.
"""

import logging
import os
import sys
from collections.abc import Iterator
from importlib import import_module
from types import FrameType
from typing import Any

OVERRIDE = "STILE_ALLOW_UNSAFE_ENGINE"
VLLM = ("0.10.2",)
# From 0.5 on, the asynchronous PD backend counts the requests that share a chunk.
LMCACHE_COUNTING_BACKENDS = ("0.5.0", "0.5.1", "0.5.2", "0.5.3", "0.5.4", "0.5.5", "0.5.6")
LMCACHE_BACKENDS = ("0.4.7", *LMCACHE_COUNTING_BACKENDS)
# Earlier servers can neither cancel a transfer nor tell when its owner's lock ends.
LMCACHE_SERVERS = ("0.5.9", "0.6.0", "0.6.1.dev104")

_VLLM_TRANSFERS = "vllm.distributed.kv_transfer."
_VLLM_STATE = _VLLM_TRANSFERS + "kv_transfer_state"
_VLLM_MULTI_CONNECTOR = _VLLM_TRANSFERS + "kv_connector.v1.multi_connector"
# The modules of LMCache that move pages through NIXL or Mooncake.
_LMCACHE_CHANNELS = (
    "lmcache.v1.transfer_channel.nixl_channel",
    "lmcache.v1.distributed.transfer_channel.impl.",
)

guarded_connectors: set[str] = set()  # The modules that the plugin for vLLM has changed.


def version_of(package: str) -> str:
    """Without the part that names a build, such as "+cu128"."""
    return str(getattr(sys.modules.get(package), "__version__", "unknown")).partition("+")[0]


def refuse(reason: str) -> None:
    """Raises RuntimeError, unless the user has chosen to run the risk."""
    message = f"{reason}, so it could answer one request from another's cache."
    if os.environ.get(OVERRIDE) != "1":
        raise RuntimeError(f"{message} See docs/engines.md, or set {OVERRIDE}=1 to run it anyway.")
    logging.getLogger("stile.compat").warning("%s It runs because of %s.", message, OVERRIDE)


class EngineCheck:
    """For the constructors that no engine can do without. It refuses an unguarded one.

    An agent that no engine has made may be handed to one later, so that is judged again.
    """

    def __init__(self) -> None:
        self._judged = _what_is_loaded()
        self._has_owner = _check_caller()

    def repeat(self) -> None:
        """Before memory is registered or moved. It costs little until more has been loaded."""
        if not self._has_owner and (loaded := _what_is_loaded()) != self._judged:
            _check_caller()
            self._judged = loaded


def _what_is_loaded() -> tuple[int, bool]:
    state = sys.modules.get(_VLLM_STATE)
    return len(sys.modules), bool(getattr(state, "has_kv_transfer_group", bool)())


def _check_caller() -> bool:
    """Whether it is an engine. The innermost one owns the pages."""
    callers = list(_modules_under(sys._getframe()))
    for module in callers:
        if module.startswith("lmcache."):
            _check_lmcache(module)
        elif module.startswith("sglang."):
            _refuse_sglang()
        elif module.startswith(_VLLM_TRANSFERS):
            _check_vllm(callers)
        else:
            continue
        return True
    _check_loaded_engines()
    return False


def _check_loaded_engines() -> None:
    """Nothing says whose pages these are, so every engine that could own them must be guarded."""
    loaded = list(sys.modules)
    if any(module.startswith("sglang.") for module in loaded):
        _refuse_sglang()
    for channel in _LMCACHE_CHANNELS:
        if any(module.startswith(channel) for module in loaded):
            _check_lmcache(channel)
    if any(module.startswith(_VLLM_TRANSFERS) for module in loaded):
        for modules in _vllm_connectors():
            _check_vllm(modules)


def _vllm_connectors() -> list[list[str]]:
    """For each, the modules that stand for it."""
    state: Any = sys.modules.get(_VLLM_STATE)
    try:
        if state.has_kv_transfer_group():
            return [[module] for module in _modules_in(state.get_kv_transfer_group())]
    except AttributeError:  # It is a version that keeps that elsewhere.
        return _connectors_on_stacks() or [[]]
    return _connectors_on_stacks()  # vLLM tells of one only once it has been made.


def _modules_in(connector: Any) -> list[str]:
    if (module := type(connector).__module__) != _VLLM_MULTI_CONNECTOR:
        return [module]
    return [module for part in connector._connectors for module in _modules_in(part)]


def _connectors_on_stacks() -> list[list[str]]:
    stacks = [list(_modules_under(frame)) for frame in sys._current_frames().values()]
    return [stack for stack in stacks if any(it.startswith(_VLLM_TRANSFERS) for it in stack)]


def _refuse_sglang() -> None:
    refuse(f"Stile has no guard for SGLang (this is {version_of('sglang')})")


def _check_lmcache(module: str) -> None:
    import_module("._lmcache", __package__)  # The guards, even if Stile's folder was not used.
    is_server = module.startswith("lmcache.v1.distributed.")
    part, tested = ("servers", LMCACHE_SERVERS) if is_server else ("backends", LMCACHE_BACKENDS)
    if (version := version_of("lmcache")) not in tested:
        refuse(f"Stile guards the {part} of LMCache {', '.join(tested)}, and this is {version}")


def _check_vllm(callers: list[str]) -> None:
    if (version := version_of("vllm")) not in VLLM:
        refuse(f"Stile guards vLLM {', '.join(VLLM)}, and this is {version}")
    elif guarded_connectors.isdisjoint(callers):
        refuse(
            "This connector of vLLM lacks Stile's plugin (which needs NixlConnector or "
            "MooncakeConnector, Stile's folder on PYTHONPATH, and 'stile' in any VLLM_PLUGINS)"
        )


def _modules_under(frame: FrameType | None) -> Iterator[str]:
    while frame is not None:
        yield str(frame.f_globals.get("__name__"))
        frame = frame.f_back
