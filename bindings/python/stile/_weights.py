"""One version of a set of named tensors, sent to a whole fleet."""

from __future__ import annotations

import dataclasses
import logging
import operator
from collections.abc import Generator, Iterable, Mapping
from typing import Any, NamedTuple

from . import _core, _waiting, _work
from ._closing import Closing
from ._core import finalizer
from ._errors import Cancelled, Closed, Error, InvalidArgument, Timeout
from ._memory import Buffer, borrow
from ._parent import Parent
from ._tensor_types import type_of
from ._values import Address, encodable, expect, to_address

# A tensor's name and memory, the name of its elements' type, and its shape.
_Lent = tuple[str, _core.Memory, str, list[int]]


class FetchProgress(NamedTuple):
    """How far a fetch has got. `source` is the node that it reads from, or last did."""

    landed_bytes: int
    total_bytes: int
    source: Address | None


@dataclasses.dataclass(eq=False)
class _Unseen:
    """A fetch whose outcome no caller has been told of."""

    core: _core.Fetch
    title: str
    is_dropped: bool = False
    is_cut_short: bool = False  # By the end of its node, and not by a call that meant to.

    def report(self) -> None:
        try:
            self.core.raise_error()
        except Error as error:
            if self.is_cut_short or not isinstance(error, Cancelled | Closed):
                why = "its node was closed first" if self.is_cut_short else error
                line = "%s failed with %d of %d bytes, and nobody waited for it: %s"
                logging.getLogger("stile").error(line, self.title, *self.core.progress()[:2], why)


class NodeWeights(Closing):
    """A node's offers and fetches. It keeps their buffers alive until each is closed."""

    def __init__(self, node: Parent):
        self.core = _core.Weights(node._core)
        self.unseen: dict[_Unseen, None] = {}

    def report(self) -> None:
        """Logs, once, each failure that nobody is left to wait for."""
        for fetch in list(self.unseen):
            is_due = (fetch.is_dropped or _work.is_exiting()) and fetch.core.is_done()
            if is_due and self.unseen.pop(fetch, True) is None:
                fetch.report()

    def close(self) -> None:
        for fetch in list(self.unseen):
            fetch.is_cut_short |= not fetch.core.is_done()
        self.core.close()
        self.report()

    __del__ = finalizer

    def _finalize(self) -> None:
        if getattr(self, "unseen", None):
            self.close()


class _Held(Closing):
    _core: _core.Offer | _core.Fetch

    def __init__(self, node: Parent, weights: NodeWeights, name: str, version: int):
        self._node, self._weights = node, weights
        self._name, self._version = name, version

    @property
    def closed(self) -> bool:
        """True after `close()`, a failure, or a later offer or fetch that has taken its place."""
        return self._core.is_closed()

    def close(self) -> None:
        """On return the node neither reads nor writes the tensors, and they may change.

        It raises DeviceFailed if a GPU has hung in a copy, and InvalidArgument if a peer has found
        that an offer's had changed. The set is closed all the same.
        """
        try:
            self._core.close()
        finally:
            self._weights.core.release_closed()

    def __repr__(self) -> str:
        return f"<stile.{type(self).__name__} of {self._name!r}, version {self._version}>"


class Offer(_Held):
    """What `Node.offer()` returns. It goes on when it is dropped."""


class Fetch(_Held):
    """What `Node.fetch()` returns. It goes on when it is dropped, and serves peers after success.

    Its tensors must not be used until it is done. If they change then, no peer takes the change.
    A failure that nobody has waited for is logged.
    """

    _core: _core.Fetch
    _unseen: _Unseen

    @property
    def progress(self) -> FetchProgress:
        """How far it has got."""
        landed_bytes, total_bytes, source = self._core.progress()
        return FetchProgress(landed_bytes, total_bytes, Address(source) if source else None)

    def done(self) -> bool:
        """Whether it has finished, well or badly. Nothing more lands then."""
        return self._core.is_done()

    def wait(self, timeout: float | None = None) -> None:
        """Sleeps until the tensors hold every byte of that version.

        InvalidArgument means that the offer has other names, sizes or types, or that the seeds
        disagree, and NotFound that no seed had it. The message says if nothing was written.
        Neither a Timeout after `timeout` seconds, nor Ctrl-C, nor cancelling a task, stops it.
        """
        if not _waiting.block(self._core.wait, timeout):
            landed_bytes, total_bytes, _ = self._core.progress()
            raise Timeout(f"{self} has {landed_bytes} of {total_bytes} bytes after {timeout} s")
        self._weights.core.release_closed()
        self._weights.unseen.pop(self._unseen, None)
        self._core.raise_error()

    def cancel(self) -> None:
        """On return it is done. One that has succeeded goes on serving."""
        self._core.cancel()
        self._weights.core.release_closed()

    def __await__(self) -> Generator[Any, None, None]:
        yield from _waiting.suspend(self._node._bell, self._core.is_done, id(self), 0).__await__()
        self.wait()

    __del__ = finalizer

    def _finalize(self) -> None:
        if hasattr(self, "_unseen"):  # Unless the call raised.
            self._unseen.is_dropped = True
            self._weights.report()


def _checked(version: int) -> int:
    if not 0 <= (version := operator.index(version)) < 1 << 64:
        raise InvalidArgument(f"a version is from 0 to 2**64 - 1, not {version}")
    return version


def _borrow_into(held: list[_Lent], tensors: Mapping[str, Buffer], *, writable: bool) -> None:
    if not isinstance(tensors, Mapping):
        raise TypeError(f"expected a mapping of names to buffers, not {type(tensors).__name__}")
    for name, tensor in tensors.items():
        try:
            held.append(
                (encodable(expect(str, name)), borrow(tensor, writable=writable), *type_of(tensor))
            )
        except Exception as error:
            error.add_note(f"That is tensor {name!r}.")
            raise


def offer(
    node: Parent, weights: NodeWeights, name: str, tensors: Mapping[str, Buffer], version: int
) -> Offer:
    result = Offer(node, weights, encodable(expect(str, name)), _checked(version))
    held: list[_Lent] = []
    try:
        _borrow_into(held, tensors, writable=False)
        result._core = weights.core.offer(name, held, result._version)
    finally:
        held.clear()  # A traceback must not keep the caller from closing its memory.
    return result


def fetch(
    node: Parent,
    weights: NodeWeights,
    name: str,
    seeds: Address | str | Iterable[Address | str],
    into: Mapping[str, Buffer],
    version: int,
    timeout: float,
) -> Fetch:
    result = Fetch(node, weights, encodable(expect(str, name)), _checked(version))
    each = [seeds] if isinstance(seeds, Address | str) else seeds
    texts = [to_address(seed).text for seed in each]
    held: list[_Lent] = []
    try:
        _borrow_into(held, into, writable=True)
        result._core = weights.core.fetch(name, texts, held, result._version, float(timeout))
    finally:
        held.clear()
    weights.report()
    result._unseen = _Unseen(result._core, repr(result))
    weights.unseen[result._unseen] = None
    return result
