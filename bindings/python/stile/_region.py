"""Memory that peers may use, and waiting for the counters in it."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from . import _waiting
from ._closing import Closing
from ._config import Path
from ._core import Bell
from ._core import Region as CoreRegion
from ._core import SharedRegion as CoreSharedRegion
from ._errors import Closed, DeviceFailed, Timeout
from ._grant import Grant
from ._memory import Buffer, borrow
from ._parent import Parent
from ._values import RegionHandle, Rights, expect


class _Counters(Closing):
    _core: CoreRegion | CoreSharedRegion
    _bell: Bell | None

    def counter(self, offset: int) -> int:
        """Reads the 64-bit counter at byte `offset`, which must be aligned.

        Everything that was fenced before the adds that it shows is then visible.
        """
        return self._core.counter(offset)

    def wait_until(self, offset: int, value: int, timeout: float | None = None) -> int:
        """Sleeps until remote atomics have brought that counter to `value` or above; returns it.

        Raises Timeout after `timeout` seconds, and Closed if the region is closed meanwhile.
        """
        if not _waiting.block(lambda seconds: self._core.wait(offset, value, seconds), timeout):
            raise Timeout(f"the counter at offset {offset} is not {value} after {timeout} s")
        return self.counter(offset)

    async def until(self, offset: int, value: int) -> int:
        """As `wait_until()`, for asyncio. Use `asyncio.timeout()` to set a limit."""
        bell, line = self._open_bell(), (id(self), offset)
        await _waiting.suspend(bell, lambda: self.counter(offset) >= value, line, value, polls=True)
        return self.counter(offset)

    def _open_bell(self) -> Bell:
        if self._bell is None:
            raise Closed("the region has been closed or revoked")
        return self._bell


class Region(_Counters):
    """A buffer that is open to peers. `Node.register()` makes one.

    It stays open, and keeps the buffer alive, until it is revoked or its node is closed.
    """

    _core: CoreRegion

    def __init__(self, node: Parent, buffer: Buffer, rights: Rights):
        writable = bool(expect(Rights, rights) & ~Rights.READ)
        if isinstance(buffer, SharedRegion):
            memory, bell = buffer._core.memory(), buffer._open_bell()
        else:
            memory, bell = borrow(buffer, writable=writable, any_order=True), node._bell
        self._node = node
        self._grants: set[Grant] = set()
        self._bell = bell
        try:
            self._core = CoreRegion(node._core, memory, rights.value, bell)
        finally:
            del memory  # A traceback must not keep the caller from closing it.
        self._handle = RegionHandle.parse(self._core.handle())

    @property
    def handle(self) -> RegionHandle:
        """What to give a peer."""
        return self._handle

    def grant(self, ranges: Iterable[Sequence[int]], rights: Rights | None = None) -> Grant:
        """A new key to just these `(offset, length)` ranges, with the region's rights or fewer.

        They may come in any order, touch or overlap. Raises OutOfBounds if one is not inside.
        """
        rights = self._handle.rights if rights is None else rights
        return Grant(self._core, self._grants, ranges, rights)

    def revoke(self) -> None:
        """Once this returns, the memory is never touched under this handle or a grant's again.

        Not even a put that is half received goes on. It does not wait for the network.
        It raises DeviceFailed if a GPU that has hung may yet finish a copy.
        """
        if not self._revoke():
            raise DeviceFailed("the region is revoked, but its hung GPU may yet write to it")

    def _revoke(self) -> bool:
        quiet = self._core.revoke()
        self._grants.clear()
        self._bell = None
        self._node._dependents.discard(self)
        return quiet

    def close(self) -> None:
        """The same as `revoke()`, but it raises nothing."""
        self._revoke()

    def __repr__(self) -> str:
        return f"<stile.Region of {self._handle.size_bytes} bytes>"


class SharedRegion(_Counters):
    """A mapped file that an agent serves to its peers, and that local programs open.

    A program that only opens one needs no Node. To serve one, pass it to `Node.register()`.
    """

    _core: CoreSharedRegion

    def __init__(self, core: CoreSharedRegion):
        self._core = core
        self._bell = core.new_bell()

    @staticmethod
    def create(path: Path, size_bytes: int) -> SharedRegion:
        """Makes a file of zeros, usually under /dev/shm, that is removed when it is unmapped."""
        return SharedRegion(CoreSharedRegion.create(path, size_bytes))

    @staticmethod
    def open(path: Path) -> SharedRegion:
        """Maps what another process created, such as `stile agent`."""
        return SharedRegion(CoreSharedRegion.open(path))

    @property
    def memory(self) -> memoryview:
        """The region's bytes. They stay mapped for as long as anything refers to them."""
        return memoryview(self._core.memory())  # type: ignore[arg-type]

    @property
    def abandoned(self) -> bool:
        """True once the creator has gone. Nothing more will arrive: open the path again."""
        return self._core.abandoned()

    def close(self) -> None:
        """Unmaps the file, once no view of its memory and no Region made from it is left."""
        self._core.close()
        self._bell = None
