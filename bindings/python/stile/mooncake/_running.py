"""What an engine has once it is initialized, and how that ends."""

from __future__ import annotations

import contextlib
import itertools
import operator
import os
import time
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass

from .. import Address, Closed, InvalidArgument, Node, _core, _waiting, _work
from .._services import Monitoring
from . import _setup
from ._deferred import Deferred
from ._peer import Peer
from ._setup import log

# A copy of a peer's table that has gone unused for so long is dropped by a later call.
_COPY_LIFE_S = 20
# The rest of what is known of a name is small, and guards against restarts and late bytes. It is
# forgotten only when there are so many names, and this one has gone unused for so long.
_MANY_NAMES, _NAME_LIFE_S = 1024, 3600
# An engine that is dropped gives peers that have failed so long to shut out its writes.
_LAST_RESET_S = 0.5
# A managed buffer's address is not used again until so many others, or so many bytes, are freed.
_MOST_RESTING, _MOST_RESTING_BYTES = 1 << 16, 16 << 30


class NotRegistered(InvalidArgument):
    """No registered buffer starts at the address."""


class Overlap(InvalidArgument):
    """Some of the memory is registered already."""


def check_numbers(*sequences: Sequence[int]) -> None:
    """To the core, an integer that is no address or length is of the wrong type."""
    for number in map(operator.index, itertools.chain(*sequences)):
        if not 0 <= number < 1 << 64:
            raise InvalidArgument(f"{number} is neither an address nor a length") from None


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
        etcd = _setup.open_etcd(metadata_server)
        self._in_etcd = etcd is not None
        self.node: Node = _setup.start_node(local_hostname, etcd, cards)
        self.port = _setup.port_for_peers(self.node, local_hostname, self._in_etcd)
        self.batches: dict[int, _core.Transfer] = {}
        self._reported: set[int] = set()
        self._peers: dict[str, Peer] = {}
        self._managed = _core.ManagedMemory(_MOST_RESTING, _MOST_RESTING_BYTES)
        self._pid = os.getpid()
        self._timeout_s = _setup.timeout_s()
        core = _core.Engine(self.node._core, _COPY_LIFE_S, self._timeout_s)
        self.deferred, self.core = Deferred(core), core
        super().__init__(self.node)
        try:
            Monitoring(self.node, warns=False)
            if etcd is not None:
                self.core.claim(etcd.registry._core, self.node._core, local_hostname, etcd.lease_s)
                # Until it has memory, no transfer can be meant for it.
                self.core.outlast_predecessor(self.node._core)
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
                    with contextlib.suppress(Closed):  # By another thread.
                        self.core.end_doubts(_LAST_RESET_S)
            finally:
                self.abandon()
                self.node.close()

    def peer(self, name: str) -> Peer:
        now = time.monotonic()
        if (peer := self._peers.get(name)) is None:
            if len(self._peers) >= _MANY_NAMES:
                for other, known in self._peers.copy().items():
                    if now - known.used_at > _NAME_LIFE_S:
                        self._peers.pop(other, None)
            peer = Peer(self.node, self.core, name, self._in_etcd, self._timeout_s)
            peer = self._peers.setdefault(name, peer)
        peer.used_at = now
        return peer

    def register(self, addresses: Sequence[int], sizes: Sequence[int], for_peers: bool) -> None:
        """All of them, or none."""
        if not self.core.register(self.node._core, addresses, sizes, for_peers):
            raise Overlap("the memory overlaps another buffer")

    def unregister(self, addresses: Sequence[int]) -> None:
        """All that are registered. Afterwards neither peers nor our own transfers use them."""
        # A number that is no address stands for 0, where no buffer starts either.
        starts = [at if 0 <= at < 1 << 64 else 0 for at in map(operator.index, addresses)]
        if (stranger := self.core.unregister(starts)) is not None:
            raise NotRegistered(f"no registered buffer starts at {stranger:#x}")

    def allocate(self, size_bytes: int) -> int:
        """Maps zeroed memory, and registers it."""
        if not 0 < (size_bytes := operator.index(size_bytes)) < 1 << 63:
            raise InvalidArgument(f"cannot allocate {size_bytes} bytes")
        address = self._managed.allocate(size_bytes)
        try:
            if not self.core.register(self.node._core, [address], [size_bytes], True):
                raise Overlap(f"the memory at {address:#x} was freed while registered")
        except InvalidArgument:
            self._managed.free(address)
            raise
        return address

    def free(self, address: int) -> None:
        """Unregisters what `allocate()` returned, if the caller has not, and then frees it."""
        if not (0 <= operator.index(address) < 1 << 64 and self._managed.has(address)):
            raise NotRegistered(f"no managed buffer starts at {address:#x}")
        self.core.unregister([address])
        self._managed.free(address)

    def finish(self) -> None:
        _waiting.block(self.end_waiter(), None)

    def end_waiter(self) -> Callable[[float], bool]:
        left = self.core.unfinished()

        def wait(seconds: float) -> bool:
            while left:
                self.deferred.keep_going()
                if not left[-1].wait(seconds):
                    return False
                left.pop()
            return True

        return wait

    def parts(self) -> Sequence[_work.Holdable]:
        return [_Announced(self.node, it) for it in self.core.unfinished() if it.notifies]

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
