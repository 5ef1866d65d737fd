"""What an engine has once it is initialized, and how that ends."""

from __future__ import annotations

import logging
import operator
import os
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass

from .. import Address, InvalidArgument, Node, _core, _waiting, _work
from .._services import Monitoring

log = logging.getLogger("stile.mooncake")

# What tests change in engines that start from then on. See src/mooncake/tuning.hpp.
TUNING: dict[str, object] = {}
# An engine that is dropped gives peers that have failed so long to shut out its writes.
_LAST_RESET_S = 0.5


class NotRegistered(InvalidArgument):
    """No registered buffer starts at the address."""


class Overlap(InvalidArgument):
    """Some of the memory is registered already."""


def _start_of(address: int) -> int:
    """A number that is no address stands for 0, where no buffer starts either."""
    return start if 0 <= (start := operator.index(address)) < 1 << 64 else 0


class _StartedNode(Node):
    def __init__(self, core: _core.Node):
        self._own(core)


@dataclass(frozen=True)
class _Announced:
    """A transfer with a notification, as the process's end watches it."""

    node: Node
    transfer: _core.Transfer

    @property
    def peer(self) -> Address | None:
        text = self.transfer.peer()
        return None if text is None else Address(text)

    def end_waiter(self) -> Callable[[float], bool]:
        return self.transfer.wait

    def standstill(self) -> Hashable:
        return self.transfer.is_held() or None

    def awaits(self) -> _work.Room:
        return _work.Room.NOTIFICATIONS

    def give_up(self) -> None:
        self.transfer.cancel()

    def __str__(self) -> str:
        return f"a transfer to {self.peer}"


class Running(_work.Work):
    """Any thread may use it. The engine stops it as it is dropped."""

    def __init__(self, local_hostname: str, metadata_server: str, cards: str):
        node, core, self.port, warnings = _core.start_engine(
            local_hostname, metadata_server, cards, TUNING
        )
        self.node: Node = _StartedNode(node)
        self.batches: dict[int, _core.Transfer] = {}
        self._reported: set[int] = set()
        self._pid = os.getpid()
        self.core = core
        super().__init__(self.node)
        try:
            for line in warnings:
                log.warning("%s", line)
            Monitoring(self.node, warns=False)
            core.claim(node, local_hostname)
            core.outlast_predecessor(node)
        except BaseException:
            self.stop()  # Or the traceback would keep the name and the port.
            raise

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        self.stop()

    def stop(self) -> None:
        """The caller may free registered memory as soon as it has dropped the engine."""
        if hasattr(self, "core"):  # Unless __init__ raised.
            try:
                if _work.is_exiting():
                    _work.end([self])
                else:
                    self.core.end_doubts(_LAST_RESET_S)
            finally:
                self.abandon()
                self.node.close()

    def register(self, addresses: Sequence[int], sizes: Sequence[int], for_peers: bool) -> None:
        """All of them, or none."""
        if not self.core.register(addresses, sizes, for_peers):
            raise Overlap("the memory overlaps another buffer")

    def unregister(self, addresses: Sequence[int]) -> None:
        """All that are registered. Afterwards neither peers nor our own transfers use them."""
        if (stranger := self.core.unregister([_start_of(at) for at in addresses])) is not None:
            raise NotRegistered(f"no registered buffer starts at {stranger:#x}")

    def free(self, address: int) -> None:
        """Unregisters a managed buffer, if the caller has not, and then frees it."""
        if not self.core.free(_start_of(address)):
            raise NotRegistered(f"no managed buffer starts at {address:#x}")

    def finish(self) -> None:
        _waiting.block(self.end_waiter(), None)

    def end_waiter(self) -> Callable[[float], bool]:
        left = self.core.unfinished()

        def wait(seconds: float) -> bool:
            while left:
                if not left[-1].wait(seconds):
                    return False
                left.pop()
            return True

        return wait

    def parts(self) -> Sequence[_work.Holdable]:
        return [_Announced(self.node, it) for it in self.core.unfinished(only_notifying=True)]

    def report(self) -> None:
        if os.getpid() != self._pid:  # The transfers are the parent's.
            return
        batches = self.batches.copy().items()
        errors = {at: it.error() for at, it in batches if at not in self._reported}
        failures = {batch_id: error for batch_id, error in errors.items() if error is not None}
        if failures:
            first = next(iter(failures.values()))
            line = "%d transfer(s) failed, and nobody took their status: %s: %s"
            log.error(line, len(failures), first.code, str(first))
            self._reported.update(failures)  # Only now, in case of an interrupt.

    def abandon(self) -> None:
        self.core.close()
        self.report()
