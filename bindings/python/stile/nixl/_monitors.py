"""Waiting for transfers and notifications, without polling each."""

import contextlib
import threading
from collections.abc import Iterator
from typing import Any

from .. import _core, _waiting
from .._closing import Closing, Owner
from .._errors import Closed
from ._errors import translated
from ._handles import nixl_xfer_handle


def _seconds(timeout_ms: int) -> float | None:
    return None if timeout_ms < 0 else timeout_ms / 1000


class nixl_completion_monitor(Owner):
    """Has the handles that `transfer(handle, monitor=...)` gave it, until a wait returns them.

    To release a handle, or to start it again, takes it out.
    """

    def __init__(self, agent: Any):
        self._agent = agent
        self._handles: dict[int, nixl_xfer_handle] = {}
        with translated:
            self._core = _core.NixlCompletions(agent._core, self._handles)

    def fileno(self) -> int:
        """For `select` and event loops: readable while any has ended. Do not read or close it."""
        with translated:
            return self._core.descriptor()

    fd = fileno

    def size(self) -> int:
        """How many it has, running or ended."""
        with translated:
            return self._core.size()

    def wait_any(self, timeout_ms: int = -1) -> list[tuple[nixl_xfer_handle, str]]:
        """Those that have ended, once there is one, each with "DONE" or "ERR".

        `check_xfer_state` raises the error of one that has failed.
        """
        return self._wait(False, timeout_ms)

    def wait_all(self, timeout_ms: int = -1) -> list[tuple[nixl_xfer_handle, str]]:
        """The same, once all have ended or the time has run out."""
        return self._wait(True, timeout_ms)

    def _wait(self, for_all: bool, timeout_ms: int) -> list[tuple[nixl_xfer_handle, str]]:
        with translated:
            _waiting.block(lambda seconds: self._core.wait(for_all, seconds), _seconds(timeout_ms))
            return self._core.take()


class nixl_notification_monitor(Closing):
    """Gets the notifications that agents' `add_notif_monitor` calls name, and keeps those agents.

    Once it is closed or dropped, later ones go to `get_new_notifs`, and its calls raise
    RuntimeError.
    """

    def __init__(self) -> None:
        self._subscribed: dict[tuple[int, bytes], object] = {}
        self._changing = threading.RLock()
        self._taken: list[tuple[str, str, bytes]] = []  # They stay if a signal's handler raises.
        with translated:
            self._core = _core.NixlNotifications()

    def fileno(self) -> int:
        """For `select` and event loops: readable while it has any. Do not read or close it."""
        with _while_open():
            return self._core.descriptor()

    fd = fileno

    def wait_any(self, timeout_ms: int = -1) -> list[tuple[str, str, bytes]]:
        """All that it has, once it has any: the receiver's name, the sender's, and the message."""

        def take(seconds: float) -> bool:
            return self._core.take_into(self._taken, 0 if self._taken else seconds)

        try:
            with _while_open():
                _waiting.block(take, _seconds(timeout_ms))
        except BaseException:
            if self._taken:
                self._core.remind()
            raise
        taken, self._taken = self._taken, []
        return taken

    def close(self) -> None:
        """Drops what has not been taken, and ends a wait."""
        with self._changing:
            self._core.close()
            self._subscribed.clear()

    def __del__(self) -> None:
        if hasattr(self, "_core"):  # Unless __init__ raised.
            self._core.close()

    def _add(self, agent: Any, prefix: bytes) -> None:
        with self._changing, translated:
            self.fileno()  # It raises if this is closed.
            agent._core.subscribe(prefix, self._core)
            self._subscribed[id(agent), prefix] = agent

    def _remove(self, agent: Any, prefix: bytes) -> bool:
        with self._changing, translated:
            self._subscribed.pop((id(agent), prefix), None)
            return bool(agent._core.unsubscribe(prefix, self._core))


@contextlib.contextmanager
def _while_open() -> Iterator[None]:
    try:
        yield
    except Closed as error:
        raise RuntimeError(str(error)) from error
