"""The calls of `mooncake.engine.TransferEngine`, on host memory. See docs/mooncake.md."""

from .engine import TransferEngine, TransferOpcode

__all__ = ["TransferEngine", "TransferOpcode"]
