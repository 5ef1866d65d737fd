"""The calls of `mooncake.engine.TransferEngine`. See docs/mooncake.md."""

from .engine import (
    CompletionNotificationFallback,
    ScatterTransferCompletionStatus,
    ScatterTransferTicket,
    TransferEngine,
    TransferNotify,
    TransferOpcode,
    TransferStatus,
)

__all__ = [
    "CompletionNotificationFallback",
    "ScatterTransferCompletionStatus",
    "ScatterTransferTicket",
    "TransferEngine",
    "TransferNotify",
    "TransferOpcode",
    "TransferStatus",
]
