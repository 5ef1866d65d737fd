"""How callers choose among NIXL's backends. Whichever network backend they name, they get Stile."""

import enum
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from ._descriptors import MEMORY_TYPES
from ._errors import nixlNotFoundError

DEFAULT_COMM_PORT = 8888
_NETWORK_BACKENDS = ("STILE", "UCX", "LIBFABRIC", "UCCL", "Mooncake", "MOONCAKE")


class nixl_thread_sync_t(enum.Enum):
    """It changes nothing: any thread may use an agent."""

    NIXL_THREAD_SYNC_NONE = 0
    NIXL_THREAD_SYNC_STRICT = 1
    NIXL_THREAD_SYNC_RW = 2
    NIXL_THREAD_SYNC_DEFAULT = 0


@dataclass
class nixl_agent_config:
    """NIXL's settings. There is no listen thread, and only `backends` has any effect."""

    enable_prog_thread: bool = True
    enable_listen_thread: bool = False
    listen_port: int = DEFAULT_COMM_PORT
    capture_telemetry: bool = False
    num_threads: int = 0
    backends: Sequence[str] | None = None
    sync_mode: nixl_thread_sync_t | None = None
    prog_thread_delay_us: int = 0


class Backends:
    def __init__(self, config: nixl_agent_config):
        self.backends: dict[str, int] = {}
        for backend in ["UCX"] if config.backends is None else config.backends:
            self.create_backend(backend)

    def get_plugin_list(self) -> list[str]:
        """The names that stand for Stile."""
        return list(_NETWORK_BACKENDS)

    def create_backend(self, backend: str, initParams: Mapping[str, str] | None = None) -> None:
        """Only checks the name. Stile's settings come from the environment."""
        if backend not in _NETWORK_BACKENDS:
            raise nixlNotFoundError(
                f"stile.nixl stands in for network backends, and has no {backend!r}; for storage, "
                "use NIXL itself with the STILE plugin"
            )
        self.backends[backend] = 1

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
