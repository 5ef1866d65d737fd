"""The handle of a scatter transfer."""

from __future__ import annotations

import os
import sys

from .. import _core, _waiting
from ._base import EngineBase
from ._running import log
from ._types import ScatterTransferCompletionStatus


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
            if not _waiting.block(transfer.wait, timeout_s):
                return statuses.COMPLETION_UNKNOWN
            if error := transfer.error():
                log.error("a scatter transfer failed: %s", str(error))
            self._transfer = transfer = error is None
        return statuses.COMPLETED if transfer else statuses.FAILED_DRAINED
