"""One-sided remote writes, reads and atomics, kept in order while network lanes fail.

    with stile.Node() as node:                       # The receiver.
        inbox = node.register(array)
        node.publish("inbox", inbox.handle)
        inbox.wait_until(COUNTER, 1)

    with stile.Node() as node:                       # The sender.
        inbox = stile.RegionHandle.parse(node.lookup(receiver, "inbox"))
        peer = node.connect(receiver)
        peer.put(block, inbox.at(0))
        peer.fence()
        peer.add(inbox.at(COUNTER), 1).wait()
"""

from . import _core
from ._config import ClusterKey, Config, Lane, ZeroCopy
from ._endpoint import AtomicOp, Endpoint, Operation
from ._errors import (
    AccessDenied,
    BadKey,
    Cancelled,
    Closed,
    DeviceFailed,
    Error,
    InvalidArgument,
    Misaligned,
    NotFound,
    NotHostMemory,
    OriginFailed,
    OutcomeUnknown,
    OutOfBounds,
    PeerFailed,
    PeerRestarted,
    Rejected,
    SystemFailure,
    Timeout,
    TryAgain,
    UnreleasedBlock,
)
from ._exposure import Exposure
from ._grant import Grant
from ._inbox import Block, Inbox
from ._memory import memory_at
from ._node import Direction, Fault, Node
from ._notifications import Notification, Notifications
from ._outbox import Delivery, Outbox
from ._pages import PagePool, Pages
from ._priority import Priority as Priority
from ._region import Region, SharedRegion
from ._registry import NameClaim, Registry
from ._services import ControlServer, LaneChange, LaneLog, LaneWatch, MetricsServer
from ._snapshot import (
    EndpointSnapshot,
    InboxStatus,
    LaneSnapshot,
    OriginSnapshot,
    PortSnapshot,
    RdmaSnapshot,
    Snapshot,
)
from ._transfer import Transfer, TransferState, TransferStats
from ._values import Address, RegionHandle, RemoteAddress, Rights
from ._weights import Fetch, FetchProgress, Offer

__version__: str = _core.VERSION

# fmt: off
__all__ = [
    "Node", "Endpoint", "Operation", "AtomicOp", "Region", "SharedRegion", "Grant",
    "Address", "RegionHandle", "RemoteAddress", "Rights", "memory_at",
    "Notification", "Notifications",
    "Transfer", "TransferState", "TransferStats", "PagePool", "Pages",
    "Inbox", "Block", "InboxStatus", "Outbox", "Delivery",
    "Offer", "Fetch", "FetchProgress",
    "Config", "Lane", "ClusterKey", "ZeroCopy",
    "Fault", "Direction", "Snapshot", "EndpointSnapshot", "LaneSnapshot", "OriginSnapshot",
    "PortSnapshot",
    "RdmaSnapshot", "Exposure",
    "Registry", "NameClaim",
    "ControlServer", "MetricsServer", "LaneLog", "LaneWatch", "LaneChange",
    "Error", "TryAgain", "InvalidArgument", "NotHostMemory", "Closed", "NotFound", "SystemFailure",
    "Rejected", "BadKey", "OutOfBounds", "Misaligned", "AccessDenied",
    "OutcomeUnknown", "Cancelled", "PeerFailed", "PeerRestarted", "OriginFailed", "DeviceFailed",
    "Timeout", "UnreleasedBlock",
]
# fmt: on
