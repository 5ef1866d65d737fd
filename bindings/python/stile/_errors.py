"""One exception for each of Stile's error codes."""

from collections.abc import Sequence
from typing import Any, ClassVar, NamedTuple

from . import _core


class UnreleasedBlock(NamedTuple):
    """A block that its receiver is not known to have released."""

    id: int
    buffer: Any
    """As it was sent, if the outbox has `keep_buffers`. Otherwise None."""


class Error(Exception):
    """Any error of Stile's. The message says what happened, to which peer, and what to do."""

    code: ClassVar[str] = ""
    """The error's name in the C++ API and in the documents, such as "peer_failed"."""

    unreleased: Sequence[UnreleasedBlock] = ()
    """From `Outbox.flush(until="released")`: the blocks that it is about, the oldest first."""

    __module__ = "stile"  # For tracebacks.

    def __init_subclass__(cls) -> None:
        if cls.__module__ == __name__:
            cls.__module__ = "stile"


class TryAgain(Error):
    """The endpoint's queue is full. Nothing was issued: wait for an operation and call again."""

    code = "try_again"


class InvalidArgument(Error, ValueError):
    """The call, a buffer, an address or a configuration makes no sense."""

    code = "invalid_argument"


class NotHostMemory(InvalidArgument):
    """The memory is on a device that is not CUDA's. Stage it through host memory."""


class Closed(Error):
    """The object has been closed or revoked, or this process has only inherited it by fork()."""

    code = "closed"


class NotFound(Error, LookupError):
    """Nothing is published or registered under that name."""

    code = "not_found"


class SystemFailure(Error, OSError):
    """The operating system said no: a port in use, no descriptors left."""

    code = "system"


class Rejected(Error):
    """The target refused this operation, or an earlier one that it could not overtake.

    So none of this one was applied: one that was refused part of the way through raises Cancelled.
    The error sticks to the endpoint until `reset()`.

    Of a Transfer it says that a page was refused. Its other pages may have landed; nothing sticks.
    """


class BadKey(Rejected):
    """The target has no such region: it was never registered, or has been revoked."""

    code = "bad_key"


class OutOfBounds(Rejected):
    """The range is not inside the region or grant."""

    code = "out_of_bounds"


class Misaligned(Rejected):
    """An atomic's word, or a counter, is not aligned to its size."""

    code = "misaligned"


class AccessDenied(Rejected):
    """The region's rights do not allow the operation."""

    code = "access_denied"


class OutcomeUnknown(Error):
    """The operation was applied at most once, perhaps in part."""


class Cancelled(OutcomeUnknown):
    """The endpoint was reset or closed, or an earlier operation or part of this one failed."""

    code = "cancelled"


class PeerFailed(OutcomeUnknown):
    """No lane has worked for two seconds, or only probes for thirty. It sticks until `reset()`.

    What was outstanding may have been applied all the same, so read a counter before
    repeating an add to it.
    """

    code = "peer_failed"


class PeerRestarted(OutcomeUnknown):
    """The peer is a new process, or has forgotten us. Get fresh handles, then `reset()`."""

    code = "peer_restarted"


class OriginFailed(OutcomeUnknown):
    """This node ran out of memory while working for the endpoint. It sticks until `reset()`."""

    code = "origin_failed"


class DeviceFailed(OutcomeUnknown):
    """A GPU that holds some of the memory has failed or hung. Do not use that memory again."""

    code = "device_failed"


class Timeout(Error, TimeoutError):
    """A wait's time ran out. What it waited for may still happen."""


_BY_CODE = {
    kind.code: kind
    for kind in list(globals().values())
    if isinstance(kind, type) and issubclass(kind, Error) and "code" in vars(kind)
}
_core.set_error_classes(_BY_CODE, Error)
