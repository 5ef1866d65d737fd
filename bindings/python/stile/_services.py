"""What runs beside a node. Each stops when it is closed, or its node is."""

from __future__ import annotations

from typing import Generic, Protocol, TypeVar

from . import _core
from ._closing import Closing
from ._config import Path
from ._node import Node
from ._values import expect


class _Stoppable(Protocol):
    def close(self) -> None:
        ...


_Core = TypeVar("_Core", bound=_Stoppable)


class Service(Closing, Generic[_Core]):
    def __init__(self, node: Node, core: _Core):
        self._node = node
        self._core = core
        node._dependents.add(self)

    def close(self) -> None:
        """Stops it. The node goes on."""
        self._core.close()
        self._node._dependents.discard(self)


class ControlServer(Service[_core.ControlServer]):
    """Lets `stile status` and `stile fault` reach `node` through a Unix socket."""

    def __init__(self, node: Node, socket: Path):
        super().__init__(node, _core.ControlServer(expect(Node, node)._core, socket))
