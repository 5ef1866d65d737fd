"""What runs beside a node. Each stops when it is closed, or its node is."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Generic, Literal, Protocol, TypeVar

from . import _core, _waiting
from ._closing import Closing
from ._config import Path
from ._errors import InvalidArgument
from ._node import Node
from ._values import expect

_LEVELS = ("debug", "info", "warning")


class _Stoppable(Protocol):
    def close(self) -> None:
        ...


_Core = TypeVar("_Core", bound=_Stoppable)


class Service(Closing, Generic[_Core]):
    def __init__(self, node: Node, core: _Core):
        self._node = node
        self._core = core
        node._adopt(self)

    def close(self) -> None:
        """Stops it. The node goes on."""
        self._core.close()
        self._node._dependents.discard(self)


class ControlServer(Service[_core.ControlServer]):
    """Lets `stile status` and `stile fault` reach `node` through a Unix socket."""

    def __init__(self, node: Node, socket: Path):
        super().__init__(node, _core.ControlServer(expect(Node, node)._core, socket))


class MetricsServer(Service[_core.MetricsServer]):
    """Serves the node's /metrics to Prometheus, on "host:port" or on a port of loopback."""

    def __init__(self, node: Node, listen: str | int):
        where = str(listen) if isinstance(listen, int) else expect(str, listen)
        super().__init__(node, _core.MetricsServer(expect(Node, node)._core, where))

    @property
    def address(self) -> str:
        """The "host:port" that it listens on."""
        return self._core.address()

    @staticmethod
    def text(node: Node) -> str:
        """What a scrape would return now, for an application with an HTTP server of its own."""
        return _core.metrics_text(expect(Node, node)._core)


class LaneLog(Service[_core.LaneLog]):
    """Writes a line to standard error for each change in a lane, within a rate limit.

    "warning" is for lanes that go down, "info" adds those that fall silent or recover, and
    "debug" those that connect and close. To use `logging` instead, read a LaneWatch.
    """

    def __init__(self, node: Node, level: Literal["debug", "info", "warning"] = "info"):
        if level not in _LEVELS:
            raise InvalidArgument(f"the level must be one of {_LEVELS}, not {level!r}")
        super().__init__(node, _core.LaneLog(expect(Node, node)._core, _LEVELS.index(level)))


class Monitoring(Service[_core.Monitoring]):
    """What STILE_LOG_LEVEL, STILE_CONTROL_DIR and STILE_METRICS ask for.

    Without the first, it logs warnings if `warns`, and otherwise nothing.
    """

    def __init__(self, node: Node, warns: bool):
        super().__init__(node, _core.Monitoring(node._core, warns))


@dataclass(frozen=True, slots=True)
class LaneChange:
    """What happened to a lane. `inbound` if the peer dialled it; `at` is as `time.time()`."""

    event: Literal[
        "connected", "closed", "silent", "down", "recovered", "replaced", "refused",
        "damaged", "port_down", "port_up", "port_shared", "slow", "neighbours_full", "rdma_failed",
    ]  # fmt: skip
    lane: int
    inbound: bool
    peer: str
    generation: int
    reason: str
    at: float


class LaneWatch(Service[_core.LaneWatch]):
    """Queues each change in the node's lanes; "connected" and "closed" only if `routine`.

    The node never waits for it. `missed` counts the changes that found the queue full.
    """

    def __init__(self, node: Node, routine: bool = False):
        super().__init__(node, _core.LaneWatch(expect(Node, node)._core, routine))
        self.missed = 0

    def wait(self, timeout: float | None = None) -> list[LaneChange]:
        """Takes all that is there, oldest first. Empty if nothing came in `timeout` seconds."""
        changes: list[LaneChange] = []

        def take(seconds: float) -> bool:
            arrived, missed = self._core.wait(seconds)
            changes.extend(LaneChange(*fields) for fields in arrived)
            self.missed += missed
            return bool(changes)

        _waiting.block(take, timeout)
        return changes
