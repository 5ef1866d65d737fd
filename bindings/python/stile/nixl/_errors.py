"""NIXL's exceptions, and which of Stile's errors becomes which."""

from types import TracebackType

from .._errors import Error


class nixlNotPostedError(Exception):
    """The transfer has not been started."""


class nixlInvalidParamError(ValueError):
    """An argument or a setting makes no sense."""


class nixlBackendError(Exception):
    """A transfer has failed, or the agent cannot do what was asked. `__cause__` has the reason."""


class nixlNotFoundError(Exception):
    """There is no such agent, registered memory or backend."""


class nixlMismatchError(Exception):
    """A peer's metadata or descriptors are damaged, or are of another version."""


class nixlNotAllowedError(Exception):
    """Another process has that name."""


class nixlRepostActiveError(Exception):
    """The transfer is still running."""


class nixlUnknownError(Exception):
    """Stile never raises this."""


class nixlNotSupportedError(Exception):
    """Stile moves DRAM and VRAM. It has no storage, device API or central store of metadata."""


class nixlRemoteDisconnectError(nixlBackendError):
    """The process that the transfer was for is silent, or has ended or been replaced."""


class nixlCancelledError(Exception):
    """The transfer was cancelled, or its memory was deregistered."""


class nixlNoTelemetryError(Exception):
    """The transfer is still running, or NIXL_TELEMETRY_ENABLE says no."""


class _UnknownName(KeyError):
    """NIXL looks names up in dictionaries, so its callers expect this."""

    __str__ = Exception.__str__


class UnknownOperation(nixlInvalidParamError, _UnknownName):
    pass


class UnknownBackend(nixlNotFoundError, _UnknownName):
    pass


class UnknownMemory(nixlNotSupportedError, _UnknownName):
    pass


class UnusableList(nixlInvalidParamError):
    """Where NIXL's `get_reg_descs` and `get_xfer_descs` log an error and return None."""


_BY_CODE: dict[str, type[Exception]] = {
    "invalid_argument": nixlInvalidParamError,
    "not_found": nixlNotFoundError,
    "access_denied": nixlNotAllowedError,
    "try_again": nixlRepostActiveError,
    "cancelled": nixlCancelledError,
    "peer_restarted": nixlRemoteDisconnectError,
}


class _Translation:
    def __init__(self, **by_code: type[Exception]):
        self._by_code = _BY_CODE | by_code

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: TracebackType | None) -> None:
        if isinstance(error, Error):
            raise self._by_code.get(error.code, nixlBackendError)(str(error)) from error


translated = _Translation()
translated_as_a_loss = _Translation(peer_failed=nixlRemoteDisconnectError)
# A peer that is closing gives no tickets, which is no fault of the caller's.
translated_as_an_outcome = _Translation(
    access_denied=nixlBackendError, peer_failed=nixlRemoteDisconnectError
)
translated_from_a_peer = _Translation(invalid_argument=nixlMismatchError)
