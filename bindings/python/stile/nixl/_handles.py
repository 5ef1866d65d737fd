"""What an agent has prepared. Each keeps its agent alive."""

from typing import Generic, NamedTuple, TypeVar

from .. import _core
from ._errors import nixlInvalidParamError

_Core = TypeVar("_Core")


class _Handle(Generic[_Core]):
    def __init__(self, agent: object, core: _Core):
        self._agent = agent
        self._core: _Core | None = core

    def _for(self, agent: object) -> _Core:
        if (core := self._core) is None:
            raise nixlInvalidParamError("the handle has been released")
        if agent is not self._agent:
            raise nixlInvalidParamError("the handle is another agent's")
        return core


class nixl_prepped_dlist_handle(_Handle[_core.NixlList]):
    """Descriptors of one process's registered memory, to be chosen by index."""

    def __init__(self, agent: object, core: _core.NixlList, owner: str | bytes):
        super().__init__(agent, core)
        self._owner = owner.decode(errors="replace") if isinstance(owner, bytes) else owner

    def release(self) -> None:
        """Frees it. Transfers that were made from it stay valid."""
        self._core = None


class nixl_xfer_handle(_Handle[_core.NixlRequest]):
    """A transfer, which can be started again once it has ended. Dropping it does not cancel it."""

    def __init__(self, agent: object, core: _core.NixlRequest, message: str | bytes):
        super().__init__(agent, core)
        self._message = message

    def release(self) -> None:
        """Cancels it if it is running, and waits until its local memory is free.

        That takes until the peer has answered for what was sent, or is silent for two seconds.
        """
        if (core := self._core) is not None:
            core.abort()
            core.leave_monitor()
            self._core = None


class nixlXferTelemetry(NamedTuple):
    """Times are in microseconds. `xferDuration` ends when a check first saw that it was done."""

    startTime: int = 0
    postDuration: int = 0
    xferDuration: int = 0
    totalBytes: int = 0
    descCount: int = 0
