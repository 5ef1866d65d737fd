"""The values that Mooncake's calls take and give."""

from __future__ import annotations

import enum
import os
import sys
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .. import _core, _waiting
from ._setup import log

if TYPE_CHECKING:
    from ._base import EngineBase

_LENGTH_BYTES = 4


class _Enum(enum.IntEnum):
    def __str__(self) -> str:
        """As Mooncake's print."""
        return f"{type(self).__name__}.{self.name}"


class TransferOpcode(_Enum):
    """Which way a transfer goes."""

    Read = 0
    Write = 1


class TransferStatus(_Enum):
    """Mooncake's statuses for the rows of `drain_completions()`."""

    WAITING = 0
    PENDING = 1
    INVALID = 2
    CANCELED = 3
    COMPLETED = 4
    TIMEOUT = 5
    FAILED = 6


class CompletionNotificationFallback(Exception):  # noqa: N818
    """Nothing was submitted. Submit it without completion notification, and poll."""


class InnerTransferEngine:
    """As in Mooncake, it has no calls. Mooncake Store, which is C++, cannot use this one."""


@dataclass
class TransferNotify:
    """What a transfer tells its peer once all of it has arrived. Bytes come as text, if UTF-8."""

    name: str | bytes = ""
    msg: str | bytes = ""


def pack(notify: TransferNotify) -> bytes:
    name = _encode(notify.name)
    return len(name).to_bytes(_LENGTH_BYTES) + name + _encode(notify.msg)


def unpack(data: bytes) -> TransferNotify:
    end = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES])
    return TransferNotify(_decode(data[_LENGTH_BYTES:end]), _decode(data[end:]))


def _encode(part: str | bytes) -> bytes:
    return part.encode() if isinstance(part, str) else bytes(memoryview(part))


def _decode(part: bytes) -> str | bytes:
    try:
        return part.decode()
    except UnicodeDecodeError:
        return part


class ScatterTransferCompletionStatus(_Enum):
    """Unless it is unknown, the transfer's local memory is the caller's again."""

    COMPLETED = 0
    FAILED_DRAINED = -1
    COMPLETION_UNKNOWN = -2


class ScatterTransferTicket:
    """A scatter transfer. It keeps its engine from being dropped. Dropping it waits for its end."""

    def __init__(self, engine: EngineBase, transfer: _core.Transfer | bool):
        self._engine = engine
        self._transfer = transfer  # Or whether it has succeeded.
        self._pid = os.getpid()

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        """If a signal handler raises, it is called again."""
        if getattr(self, "_pid", None) != os.getpid() or sys.is_finalizing():
            return
        try:
            self._drain(None)
        except BaseException:
            if not isinstance(self._transfer, bool):
                self._transfer.cancel()
            raise

    @property
    def status(self) -> ScatterTransferCompletionStatus:
        """How it has ended, if it has."""
        return self.drain(0)

    @property
    def drained(self) -> bool:
        """Whether it has ended."""
        return self.status != ScatterTransferCompletionStatus.COMPLETION_UNKNOWN

    def drain(self, timeout_ms: int) -> ScatterTransferCompletionStatus:
        """Waits so long for it to end, and gives its status."""
        return self._drain(timeout_ms / 1000)

    def _drain(self, timeout_s: float | None) -> ScatterTransferCompletionStatus:
        statuses, transfer = ScatterTransferCompletionStatus, self._transfer
        if not isinstance(transfer, bool):
            if self._engine._state is not None:
                self._engine._state.deferred.keep_going()
            if not _waiting.block(transfer.wait, timeout_s):
                return statuses.COMPLETION_UNKNOWN
            if error := transfer.error():
                log.error("a scatter transfer failed: %s", str(error))
            self._transfer = transfer = error is None
        return statuses.COMPLETED if transfer else statuses.FAILED_DRAINED
