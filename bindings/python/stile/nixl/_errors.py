"""NIXL's exceptions, and which of Stile's errors becomes which."""

from types import TracebackType

from .._errors import Error


class nixlNotPostedError(Exception):
    """The transfer has not been started."""


class nixlInvalidParamError(Exception):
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
    """Stile moves DRAM and VRAM, and has no storage."""


class nixlRemoteDisconnectError(Exception):
    """The process that the transfer was for has been replaced."""


class nixlCancelledError(Exception):
    """The transfer was cancelled, or its memory was deregistered."""


class nixlNoTelemetryError(Exception):
    """The transfer is still running."""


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
# A peer that is closing gives no tickets, which is no fault of the caller's.
translated_as_an_outcome = _Translation(access_denied=nixlBackendError)
translated_from_a_peer = _Translation(invalid_argument=nixlMismatchError)
