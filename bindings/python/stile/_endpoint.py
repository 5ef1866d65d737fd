"""One ordered stream of operations on one peer's memory."""

from __future__ import annotations

import enum
import operator
from collections.abc import Callable, Generator, Iterable, Sequence
from typing import Any, Literal

from . import _core, _priority, _waiting
from ._closing import Closing, Owner
from ._errors import Error, InvalidArgument, Timeout
from ._memory import Buffer, borrow, borrow_from_host, lends_buffer
from ._pages import chunks, refuse_mask
from ._parent import Parent
from ._values import Address, RemoteAddress, expect
from ._work import EndpointWork


class AtomicOp(enum.Enum):
    """What an atomic does to its word."""

    ADD = 0
    SWAP = 1
    COMPARE_SWAP = 2
    AND = 3
    OR = 4
    XOR = 5


class Operation(Owner):
    """Something that an endpoint has accepted. Call `wait()`, or await it, or ignore it.

    Operations finish in the order of issue, so each speaks for all before it: if it succeeded,
    they were applied too (since the last reset), and if one of them failed, it raises that error.
    But one that may have overtaken a refused operation, and so may have been applied, raises
    Cancelled and not Rejected.
    """

    __slots__ = ("_endpoint", "_outcome")

    def __init__(self, endpoint: Endpoint):
        self._endpoint = endpoint
        self._outcome = _core.Outcome()

    def done(self) -> bool:
        """Whether it has finished, well or badly. Its buffers are then yours again."""
        return self._endpoint._core.wait(self._outcome, 0)

    def wait(self, timeout: float | None = None) -> int:
        """Sleeps until it is applied. Returns a fetch's old word, who answered a reset, or 0.

        Raises its error, or Timeout after `timeout` seconds. Neither a timeout, nor Ctrl-C, nor
        cancelling a task that awaits it, stops the operation: `Endpoint.reset()` does.
        """
        core, outcome = self._endpoint._core, self._outcome
        if not _waiting.block(lambda seconds: core.wait(outcome, seconds), timeout):
            raise Timeout(f"peer {self._endpoint.peer.lanes[0]}: not finished after {timeout} s")
        return core.value_of(outcome)

    def __await__(self) -> Generator[Any, None, int]:
        if not self.done():
            endpoint, number = self._endpoint, self._outcome.number()
            endpoint._core.ring_bell()
            yield from _waiting.suspend(endpoint._bell, self.done, id(endpoint), number).__await__()
        return self.wait()


class Endpoint(Closing):
    """Issues operations on one peer. `Node.connect()` makes one.

    No call here waits for the network, any thread may make them, and one that raises has issued
    nothing, unless the exception is a signal handler's. Operations between two fences may be
    applied in any order. The endpoint keeps their buffers alive, but until they finish a put's
    must not change, and a get's must not be used.

    After the first operation that fails, every later one fails too, until `reset()`.

    Work goes on when the endpoint is dropped, and a failure that nobody has seen is then logged.
    The end of a `with` block waits for the work, raises such a failure, and closes the endpoint.
    """

    def __init__(self, node: Parent, peer: Address, _made: _core.Endpoint | None = None):
        self._peer = peer
        self._core: _core.Endpoint = _made or _core.Endpoint(node._core, peer.text)
        self._bell: _core.Bell = node._bell
        self._work: EndpointWork = EndpointWork(node, peer, self._core)

    @property
    def peer(self) -> Address:
        """Whose memory it acts on, as given to `connect()`."""
        return self._peer

    @property
    def error(self) -> Error | None:
        """The error that has stuck, if any."""
        return self._core.error()

    @property
    def priority(self) -> _priority.Priority:
        """Who goes first where a link is short. Setting it applies to all that has yet to leave."""
        return _priority.from_number(self._core.priority())

    @priority.setter
    def priority(self, priority: _priority.Priority) -> None:
        self._core.set_priority(_priority.to_number(priority))

    def put(self, source: Buffer, to: RemoteAddress) -> Operation:
        """Writes all of `source` to the peer. A large one spreads over the lanes by itself."""
        return self._issue(self._core.put, _whole([(source, to)], writable=False))

    def put_batch(self, pieces: Iterable[tuple[Buffer, RemoteAddress]]) -> Operation:
        """Writes each (source, to) as one operation, which is accepted whole or not at all."""
        return self._issue(self._core.put, _whole(pieces, writable=False))

    def put_pages(
        self,
        source: Buffer,
        to: RemoteAddress,
        local_offsets: Sequence[int],
        remote_offsets: Sequence[int],
        size_bytes: int | Sequence[int],
    ) -> Operation:
        """A batch of parts of one buffer, with no Python object for each.

        Part i goes from byte `local_offsets[i]` of `source` to `to + remote_offsets[i]`.
        `size_bytes` is one size for all, or one for each. NumPy arrays will do for the lists.
        """
        places = to, local_offsets, remote_offsets, size_bytes
        return self._issue(self._core.put, _parts(source, *places, writable=False))

    def get(self, into: Buffer, source: RemoteAddress) -> Operation:
        """Fills all of `into` from the peer."""
        return self._issue(self._core.get, _whole([(into, source)], writable=True))

    def get_batch(self, pieces: Iterable[tuple[Buffer, RemoteAddress]]) -> Operation:
        """Reads each (into, source) as one operation, which is accepted whole or not at all."""
        return self._issue(self._core.get, _whole(pieces, writable=True))

    def get_pages(
        self,
        into: Buffer,
        source: RemoteAddress,
        local_offsets: Sequence[int],
        remote_offsets: Sequence[int],
        size_bytes: int | Sequence[int],
    ) -> Operation:
        """As `put_pages()`, the other way."""
        places = source, local_offsets, remote_offsets, size_bytes
        return self._issue(self._core.get, _parts(into, *places, writable=True))

    def atomic(
        self,
        op: AtomicOp,
        at: RemoteAddress,
        operand: int,
        *,
        expected: int = 0,
        bits: Literal[32, 64] = 64,
        fetch: bool = False,
        release: bool = False,
    ) -> Operation:
        """Changes one aligned word, exactly once, whatever happens to the lanes.

        COMPARE_SWAP stores `operand` if the word equals `expected`. Negative numbers are taken in
        two's complement. With `fetch`, the operation yields the old word, unsigned. With `release`
        it is applied only after everything before it. Unlike a fence it imposes no order on what
        follows, though that can wait behind it.
        """
        if bits not in (32, 64):
            raise InvalidArgument(f"a word has 32 or 64 bits, not {bits!r}")
        code, word = expect(AtomicOp, op).value, expect(RemoteAddress, at)
        values = _unsigned(operand, bits), _unsigned(expected, bits)
        how = bits // 8, fetch, release
        return self._issue(self._core.atomic, code, word, *values, *how)

    def add(self, at: RemoteAddress, addend: int, *, release: bool = False) -> Operation:
        """Adds to a 64-bit word. After a fence, this is how a block is announced."""
        return self.atomic(AtomicOp.ADD, at, addend, release=release)

    def fetch_add(self, at: RemoteAddress, addend: int) -> Operation:
        """Adds to a 64-bit word, and yields what it was."""
        return self.atomic(AtomicOp.ADD, at, addend, fetch=True)

    def swap(self, at: RemoteAddress, value: int) -> Operation:
        """Stores a 64-bit word, and yields what it was."""
        return self.atomic(AtomicOp.SWAP, at, value, fetch=True)

    def compare_swap(self, at: RemoteAddress, expected: int, desired: int) -> Operation:
        """Stores `desired` if the 64-bit word equals `expected`, and yields what it was."""
        return self.atomic(AtomicOp.COMPARE_SWAP, at, desired, expected=expected, fetch=True)

    def notify(self, data: Buffer) -> Operation:
        """Puts a copy of up to 4 KiB in the peer's `Node.notifications`, exactly once.

        It arrives after everything issued before it, and never if any of that fails. While the
        peer has no room it waits, with all that is issued after it, and does not fail.
        """
        return self._issue(self._core.notify, borrow_from_host(data))

    def fence(self) -> None:
        """Nothing issued after this is visible at the peer before everything issued before it."""
        self._core.fence()

    def ping(self) -> Operation:
        """Finishes once the peer has answered it. It needs no region."""
        return self._issue(self._core.ping)

    def flush(self) -> Operation:
        """Finishes once everything before it has. It is accepted even after an error."""
        return self._issue(self._core.flush)

    def reset(self) -> Operation:
        """Cancels what is outstanding, clears the error and starts afresh.

        New operations may follow at once. Once this has succeeded, nothing from before it lands.
        Its result is the incarnation that answered. If that is another process, and writes are in
        doubt, it takes up to two seconds; docs/promises.md has the one exception that is left then.
        """
        return self._issue(self._core.reset)

    def close(self) -> None:
        """Cancels what is outstanding and hangs up. On return every buffer is free."""
        self._core.close_as_asked()  # What this cancels is no failure.
        self._work.report()

    def __exit__(self, *exception: object) -> None:
        try:
            if exception[0] is None:
                self._work.finish()
                self._core.raise_loss()
        finally:
            self._work.abandon()

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        if hasattr(self, "_work"):  # Unless __init__ raised.
            self._work.drop()

    def __repr__(self) -> str:
        return f"<stile.Endpoint to {self._peer}>"

    def _issue(self, call: Callable[..., None], *arguments: object) -> Operation:
        try:
            operation = Operation(self)  # First, so that a MemoryError has issued nothing.
            call(operation._outcome, *arguments)
        finally:
            del arguments  # A traceback must not keep the caller from closing its memory.
        if self._work.dropped:  # By a finalizer, in the same garbage as the endpoint.
            self._work.drop()
        return operation


def _whole(pieces: Iterable[tuple[Buffer, RemoteAddress]], *, writable: bool) -> _core.Batch:
    batch = _core.Batch()
    try:
        for buffer, remote in pieces:
            expect(RemoteAddress, remote)
            batch.add(borrow(buffer, writable=writable), remote)
        return batch
    finally:
        del batch  # As in _issue().


def _parts(
    buffer: Buffer,
    remote: RemoteAddress,
    local_offsets: Sequence[int],
    remote_offsets: Sequence[int],
    size_bytes: int | Sequence[int],
    *,
    writable: bool,
) -> _core.Batch:
    expect(RemoteAddress, remote)
    if any(getattr(each, "ndim", 1) > 1 for each in (local_offsets, remote_offsets, size_bytes)):
        raise TypeError("offsets and sizes must have one dimension; flatten them")
    local_offsets, remote_offsets = _rereadable(local_offsets), _rereadable(remote_offsets)
    here, there = _integers(local_offsets), _integers(remote_offsets)
    size: Any = size_bytes
    is_one = isinstance(size, int) or getattr(size, "ndim", 1) == 0
    sizes, size = (None, operator.index(size)) if is_one else (_integers(size), 0)
    batch = _core.Batch()
    memory = borrow(buffer, writable=writable, any_order=True)
    try:
        _require_wide_enough(local_offsets, memory.size_bytes)
        _require_wide_enough(remote_offsets, remote.region_bytes)
        batch.add_parts(memory, remote, here, there, sizes, size)
        return batch
    finally:
        del batch, memory  # As in _issue().


def _integers(numbers: Any) -> _core.Integers:
    dtype: Any = getattr(numbers, "dtype", None)
    is_plain = getattr(dtype, "kind", None) in ("i", "u") and dtype.isnative
    if not (is_plain and lends_buffer(numbers)) and hasattr(numbers, "tolist"):
        numbers = [number for chunk in chunks(numbers) for number in chunk]
    if isinstance(numbers, (list, tuple)):
        refuse_mask(numbers)
    return _core.Integers(numbers, 1)


def _rereadable(numbers: Any) -> Any:
    return list(numbers) if hasattr(numbers, "__next__") else numbers


def _bits_of_each(numbers: Any) -> int:
    """The container knows best: many give their elements as Python's integers."""
    for described in numbers, getattr(numbers, "dtype", None), getattr(numbers, "type", None):
        if size := getattr(described, "itemsize", 0) or getattr(described, "byte_width", 0):
            return 8 * int(size) if len(numbers) else 64
    return 8 * int(getattr(next(iter(numbers), 0), "itemsize", 8))


def _require_wide_enough(offsets: Sequence[int], memory_bytes: int) -> None:
    """Indices times a page's size wrap silently in their own type, and then name another page."""
    bits = _bits_of_each(offsets)
    if memory_bytes > 1 << bits:
        raise InvalidArgument(
            f"offsets of {bits} bits cannot reach all of this memory, and may have wrapped; "
            "convert indices to 64 bits before multiplying them"
        )


def _unsigned(value: int, bits: int) -> int:
    number = operator.index(value)
    if not -(1 << bits - 1) <= number < 1 << bits:
        raise InvalidArgument(f"{number} does not fit in {bits} bits")
    return number % (1 << bits)
