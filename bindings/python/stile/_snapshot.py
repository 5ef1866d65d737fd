"""What a node is doing. stile/snapshot.hpp explains the fields; MetricsServer has more."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from ._errors import Error
from ._values import Address


@dataclass(frozen=True, slots=True)
class LaneSnapshot:
    """One lane of an endpoint. Each attempt to connect takes a new `generation`.

    `bytes_per_second` and `round_trip`, in seconds, are estimates, and 0 if there is none.
    """

    state: Literal["idle", "connecting", "up", "silent", "down", "slow"]
    fallback: bool
    generation: int
    unacknowledged_operations: int
    sent_bytes: int
    last_error: str
    own_lane: int | None
    bytes_per_second: int
    round_trip: float
    streams: int


@dataclass(frozen=True, slots=True)
class EndpointSnapshot:
    """One of this node's endpoints. Large operations count once for each 64 KiB piece.

    It is `held` "by_target" while the peer has no room for its next notification.
    """

    peer: Address
    queued_operations: int
    unacknowledged_operations: int
    error: Error | None
    lanes: tuple[LaneSnapshot, ...]
    held: Literal["no", "by_target", "by_own_node"]
    held_for: float


@dataclass(frozen=True, slots=True)
class OriginSnapshot:
    """A peer's endpoint, as this node sees it. `peer` is that node's first lane."""

    peer: str
    connections: int
    held_operations: int
    kept_results: int
    held: bool


@dataclass(frozen=True, slots=True)
class RdmaSnapshot:
    """A lane's RDMA port. `fault` is why its last connection could not be set up."""

    device: str
    fault: str
    connections: int
    failed_setups: int
    sent_bytes: int
    received_bytes: int
    copied_bytes: int = 0


@dataclass(frozen=True, slots=True)
class PortSnapshot:
    """This machine's end of a lane: why it is not `up`, and why it may be `sharing` a card."""

    up: bool
    fallback: bool
    bound: bool
    address: str
    interface: str
    fault: str
    sharing: str
    rdma: RdmaSnapshot | None = None


@dataclass(frozen=True, slots=True)
class InboxStatus:
    """A slot is free, `claimed` by a sender, `ready` to be received, or `taken` until released."""

    slots: int
    block_bytes: int
    claimed: int
    ready: int
    taken: int
    held_senders: int
    arrived_blocks: int
    arrived_bytes: int
    revoked_slots: int


@dataclass(frozen=True, slots=True)
class Snapshot:
    """A whole node. `counters` holds totals that only grow, such as "reissued_bytes"."""

    counters: Mapping[str, int]
    endpoints: tuple[EndpointSnapshot, ...]
    origins: tuple[OriginSnapshot, ...]
    regions: int
    io_threads: int
    io_threads_started: int
    ports: tuple[PortSnapshot, ...]
    notifications: int
    transfers: Mapping[str, int]
    outbox_blocks: Mapping[str, int]
    inbox: InboxStatus
    keys: tuple[str, ...]
    key_file_error: str


def from_core(fields: dict[str, Any]) -> Snapshot:
    for endpoint in fields["endpoints"]:
        endpoint["peer"] = Address(endpoint["peer"])
        endpoint["lanes"] = tuple(LaneSnapshot(**lane) for lane in endpoint["lanes"])
    fields["endpoints"] = tuple(EndpointSnapshot(**endpoint) for endpoint in fields["endpoints"])
    fields["origins"] = tuple(OriginSnapshot(**origin) for origin in fields["origins"])
    for port in fields["ports"]:
        port["rdma"] = port["rdma"] and RdmaSnapshot(**port["rdma"])
    fields["ports"] = tuple(PortSnapshot(**port) for port in fields["ports"])
    fields["inbox"] = InboxStatus(**fields["inbox"])
    return Snapshot(**fields)
