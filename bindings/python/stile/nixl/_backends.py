"""How callers choose among NIXL's backends. Whichever network backend they name, they get Stile."""

import enum
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NoReturn

from ._descriptors import MEMORY_NAMES, MEMORY_TYPES
from ._errors import UnknownBackend, nixlInvalidParamError, nixlNotSupportedError
from ._notices import needless, unmet

DEFAULT_COMM_PORT = 8888
_NETWORK_BACKENDS = ("STILE", "UCX", "LIBFABRIC", "UCCL", "Mooncake", "MOONCAKE")
_THREADS = "its threads always make progress, and start as the load needs them"

nixl_backend_handle = int


class nixl_thread_sync_t(enum.Enum):
    """Any thread may use an agent, whichever it has."""

    NIXL_THREAD_SYNC_NONE = 0
    NIXL_THREAD_SYNC_STRICT = 1
    NIXL_THREAD_SYNC_RW = 2
    NIXL_THREAD_SYNC_DEFAULT = 0


@dataclass
class nixl_agent_config:
    """NIXL's settings. Those about threads have no effect: Stile's start as the load needs them."""

    enable_prog_thread: bool = True
    enable_listen_thread: bool = False
    listen_port: int = DEFAULT_COMM_PORT
    capture_telemetry: bool = False
    num_threads: int = 0
    backends: Sequence[str] | None = None
    sync_mode: nixl_thread_sync_t | None = None
    prog_thread_delay_us: int = 0

    def __post_init__(self) -> None:
        if self.backends is None:
            self.backends = ["UCX"]
        if not isinstance(self.sync_mode, nixl_thread_sync_t | None):
            raise TypeError(f"sync_mode must be a nixl_thread_sync_t, not {self.sync_mode!r}")
        if not isinstance(self.prog_thread_delay_us, int) or self.prog_thread_delay_us < 0:
            raise nixlInvalidParamError("prog_thread_delay_us must be a whole number, 0 or more")
        if self.enable_listen_thread and self.listen_port not in range(1 << 16):
            raise nixlInvalidParamError(f"listen_port must be 0 to 65535, not {self.listen_port!r}")


class Backends:
    def __init__(self, config: nixl_agent_config | None, instantiate_all: bool):
        self.backends: dict[str, nixl_backend_handle] = {}
        self.plugin_list = list(_NETWORK_BACKENDS)
        self.nixl_mems = dict(MEMORY_NAMES)
        if config is None:
            config = nixl_agent_config(backends=self.plugin_list if instantiate_all else None)
        elif instantiate_all:
            unmet("instantiate_all", "as in NIXL, the configuration's backends count")
        for backend in ["UCX"] if config.backends is None else config.backends:
            self.create_backend(backend)
        if config.num_threads or config.prog_thread_delay_us or not config.enable_prog_thread:
            needless("settings for progress threads", _THREADS)

    def get_plugin_list(self) -> list[str]:
        """The names that stand for Stile."""
        return list(_NETWORK_BACKENDS)

    def create_backend(self, backend: str, initParams: Mapping[str, str] | None = None) -> None:
        """Only checks the name. Stile's settings come from the environment."""
        if backend not in _NETWORK_BACKENDS:
            raise _unknown(backend)
        for name, value in (initParams or {}).items():
            if name in ("num_threads", "num_workers", "num_cpus"):
                needless(f"the backend parameter {name}", _THREADS)
            elif value:
                unmet(f"the backend parameter {name}", "its settings are in STILE_CONFIG's file")
        self.backends[backend] = 1

    @staticmethod
    def _check_backends(names: Iterable[str] | None) -> None:
        """A call may use any of those that it names, so one that means Stile is enough."""
        if not names:
            return
        names = [names] if isinstance(names, str) else list(names)
        others = [name for name in names if name not in _NETWORK_BACKENDS]
        if others and others == names:
            raise _unknown(others[0])
        for name in others:
            unmet(f"the backend {name!r}", "it stands in only for network backends")

    def get_backend_capabilities(self, backend: str) -> list[str]:
        """Transfers to other agents and to itself, notifications, and completion monitors."""
        return ["REMOTE", "LOCAL", "NOTIF", "COMPLETION"] if backend in _NETWORK_BACKENDS else []

    def get_backend_mem_types(self, backend: str) -> list[str]:
        """DRAM and VRAM."""
        return list(MEMORY_TYPES) if backend in _NETWORK_BACKENDS else []

    def get_backend_params(self, backend: str) -> dict[str, str]:
        """There are none."""
        return {}

    get_plugin_mem_types = get_backend_mem_types
    get_plugin_params = get_backend_params

    def query_xfer_backend(self, handle: object) -> str:
        """Always "STILE"."""
        return "STILE"

    def get_xfer_trace_info(self, handle: object) -> None:
        """None, as in NIXL without a tracing backend."""

    def estimate_xfer_cost(self, req_handle: object) -> NoReturn:
        """Raises nixlNotSupportedError."""
        raise nixlNotSupportedError("Stile makes no estimate of a transfer's cost")

    def query_memory(self, reg_list: object, backend: str, mem_type: str | None = None) -> NoReturn:
        """Raises nixlNotSupportedError, as NIXL's network backends do."""
        raise nixlNotSupportedError("only storage can be queried, and Stile has none")

    def prep_mem_view(self, *arguments: object, **keywords: object) -> NoReturn:
        """Raises nixlNotSupportedError."""
        raise nixlNotSupportedError("Stile lacks NIXL's device API")

    release_mem_view = get_remote_descs = prep_mem_view


def _unknown(name: object) -> UnknownBackend:
    meant = str(name).strip().upper()
    advice = "For storage, use NIXL itself with the STILE plugin."
    if meant in _NETWORK_BACKENDS:
        advice = f"Did you mean {meant!r}?"
    return UnknownBackend(f"Stile stands in for network backends, not {name!r}. {advice}")
