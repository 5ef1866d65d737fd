"""An engine's own registered memory, which its caller names by raw addresses."""

import collections
import contextlib
import mmap
import operator
import threading
from collections.abc import Callable, Iterator, Sequence

from .. import (
    InvalidArgument,
    Node,
    NotHostMemory,
    Operation,
    OutcomeUnknown,
    Region,
    Rejected,
    _core,
)
from ._table import Table

Holders = dict[int, Region]  # By the address at which each starts.


class NotRegistered(InvalidArgument):
    """No registered buffer starts at the address."""


class Overlap(InvalidArgument):
    """Some of the memory is registered already."""


class Buffers:
    """Any thread may use it."""

    def __init__(self, node: Node):
        self._node = node
        self._lock = threading.Lock()
        self._table = Table(node)
        self._map = _core.AddressMap()
        self._regions: dict[int, Region] = {}
        self._allocated: dict[int, _core.Memory] = {}
        # Our operations that may be unfinished, with the buffers that each reads or fills.
        self._users: collections.deque[tuple[Operation, set[int]]] = collections.deque()

    def register(self, addresses: Sequence[int], sizes: Sequence[int]) -> None:
        """All of them, or none."""
        if len(addresses) != len(sizes):
            raise InvalidArgument(f"there are {len(addresses)} addresses and {len(sizes)} sizes")
        # NumPy's integers would wrap around, or turn into floats, in the sums below.
        addresses, sizes = list(map(operator.index, addresses)), list(map(operator.index, sizes))
        memories = [_core.Memory.at(address, size) for address, size in zip(addresses, sizes)]
        with self._lock, contextlib.ExitStack() as undo:
            # No peer knows their keys until they are in the table.
            regions = [undo.enter_context(self._open(memory)) for memory in memories]
            batch = _core.AddressMap()
            for address, size in zip(addresses, sizes):
                if self._map.overlaps(address, size) or batch.overlaps(address, size):
                    raise Overlap(f"the {size} bytes at {address:#x} overlap another buffer")
                batch.insert(address, size, 0)
            self._table.require_room(len(memories))
            undo.pop_all()
            for address, region in zip(addresses, regions):
                self._add(address, region)

    def unregister(self, addresses: Sequence[int]) -> None:
        """All of them, or none. On return neither peers nor our own transfers use them."""
        starts = set(addresses)
        with self._lock:
            if strangers := starts - self._regions.keys():
                raise NotRegistered(f"no registered buffer starts at {strangers.pop():#x}")
            for address in starts:
                self._table.remove(address)
                self._map.erase(address)
                self._regions.pop(address).revoke()
        self._await_users(starts)

    def allocate(self, size_bytes: int) -> int:
        """Maps zeroed memory, and registers it."""
        try:
            memory = _core.Memory.of_buffer(mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE))
        except (OSError, OverflowError) as error:
            raise InvalidArgument(f"cannot allocate {size_bytes} bytes: {error}") from error
        with self._lock:
            if self._map.overlaps(memory.address, size_bytes):
                raise Overlap(f"the memory at {memory.address:#x} was freed while registered")
            self._table.require_room(1)
            self._add(memory.address, self._open(memory))
            self._allocated[memory.address] = memory
        return memory.address

    def free(self, address: int) -> None:
        """Unregisters what `allocate()` returned, and then unmaps it."""
        if address not in self._allocated:
            raise NotRegistered(f"no managed buffer starts at {address:#x}")
        with contextlib.suppress(NotRegistered):  # The caller may have done it.
            self.unregister([address])
        self._await_users({address})  # If so, it may not have waited to the end.
        self._allocated.pop(address, None)

    def holders(self, addresses: Sequence[int], sizes: Sequence[int]) -> Holders:
        """The registrations that these bytes lie in now. Raises at a gap."""
        with self._lock:
            return {start: self._regions[start] for start in self._map.holders(addresses, sizes)}

    def use(self, holders: Holders, issue: Callable[[], Operation]) -> Operation:
        """Issues an operation on their bytes, which `unregister()` will then wait for."""
        with self._lock:
            while self._users and self._users[0][0].done():
                self._users.popleft()
            for start, region in holders.items():
                if self._regions.get(start) is not region:
                    raise InvalidArgument(f"the buffer at {start:#x} was unregistered meanwhile")
            self._users.append((operation := issue(), set(holders)))
        return operation

    @contextlib.contextmanager
    def view(self, address: int, size_bytes: int) -> Iterator[memoryview]:
        """Registered bytes, which stay registered meanwhile."""
        with self._lock:
            self._map.holders([address], [size_bytes])  # Raises at a gap.
            yield memoryview(_core.Memory.at(address, size_bytes))  # type: ignore[arg-type]

    def _await_users(self, starts: set[int]) -> None:
        with self._lock:
            users = [operation for operation, used in self._users if used & starts]
        for operation in users:
            with contextlib.suppress(Rejected, OutcomeUnknown):
                operation.wait()

    def _open(self, memory: _core.Memory) -> Region:
        try:
            return self._node.register(memory)
        except InvalidArgument as error:
            raise NotHostMemory(
                f"the buffer at {memory.address:#x} is empty, or not all writable host memory. If "
                "that is a GPU pointer: Stile moves host memory only, so stage the data through a "
                "CPU buffer"
            ) from error

    def _add(self, address: int, region: Region) -> None:
        self._regions[address] = region
        self._map.insert(address, region.handle.size_bytes, region.handle.key)
        self._table.add(address, region.handle)
