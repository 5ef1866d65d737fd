"""NIXL's Python API, as inference engines call it. See docs/nixl.md."""

from ._agent import nixl_agent
from ._backends import DEFAULT_COMM_PORT, nixl_agent_config, nixl_backend_handle, nixl_thread_sync_t
from ._descriptors import DRAM_SEG, VRAM_SEG, nixlRegDList, nixlRemoteDList, nixlXferDList
from ._errors import (
    nixlBackendError,
    nixlCancelledError,
    nixlInvalidParamError,
    nixlMismatchError,
    nixlNotAllowedError,
    nixlNoTelemetryError,
    nixlNotFoundError,
    nixlNotPostedError,
    nixlNotSupportedError,
    nixlRemoteDisconnectError,
    nixlRepostActiveError,
    nixlUnknownError,
)
from ._handles import nixl_prepped_dlist_handle, nixl_xfer_handle, nixlXferTelemetry
from ._monitors import nixl_completion_monitor, nixl_notification_monitor

# fmt: off
__all__ = [
    "nixl_agent", "nixl_agent_config", "nixl_thread_sync_t", "nixl_prepped_dlist_handle",
    "nixl_xfer_handle", "nixlRegDList", "nixlXferDList", "nixlXferTelemetry", "DRAM_SEG",
    "VRAM_SEG", "DEFAULT_COMM_PORT", "nixlBackendError", "nixlCancelledError",
    "nixlInvalidParamError", "nixlMismatchError", "nixlNotAllowedError", "nixlNoTelemetryError",
    "nixlNotFoundError", "nixlNotPostedError", "nixlNotSupportedError", "nixlRemoteDisconnectError",
    "nixlRepostActiveError", "nixlUnknownError", "nixl_backend_handle", "nixlRemoteDList",
    "nixl_completion_monitor", "nixl_notification_monitor",
]
# fmt: on
