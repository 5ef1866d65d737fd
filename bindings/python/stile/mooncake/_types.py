"""The values that Mooncake's calls take and give."""

from __future__ import annotations

import enum
from dataclasses import dataclass

from .. import _core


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


def pack(notify: TransferNotify) -> tuple[bytes, bytes]:
    return _encode(notify.name), _encode(notify.msg)


def unpack(data: bytes) -> TransferNotify:
    return TransferNotify(*map(_decode, _core.unpack_notify(data)))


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
