"""Memory that is pinned for a node's RDMA cards."""

from __future__ import annotations

from ._closing import Closing
from ._core import Exposure as CoreExposure
from ._memory import Buffer, borrow
from ._parent import Parent
from ._values import expect


class Exposure(Closing):
    """From `Node.expose()`. It keeps the buffer alive and pinned until it or its node is closed."""

    def __init__(self, node: Parent, buffer: Buffer, readable: bool):
        expect(bool, readable)
        memory = borrow(buffer, writable=not readable, any_order=True)
        self._node = node
        try:
            self._core = CoreExposure(node._core, memory, readable)
        finally:
            del memory  # A traceback must not keep the caller from closing it.

    def close(self) -> None:
        """Operations that are under way go on as bytes."""
        self._core.close()
        self._node._dependents.discard(self)
