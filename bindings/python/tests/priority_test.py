"""Priorities, as the sockets at both ends show them."""

import contextlib
import os
import socket
import stat
from collections.abc import Callable, Iterator

import pytest
import stile
from support import eventually

ONE_LANE = [stile.Lane("127.0.0.1:0")]
MARKS = {"urgent": 46, "normal": 4, "bulk": 8}
CONFIG = stile.Config(lanes=ONE_LANE, dscp_urgent=46, dscp_normal=4, dscp_bulk=8)


def dscps(node: stile.Node) -> Iterator[int]:
    """Of both ends of the connections to that node."""
    port = int(node.address.lanes[0].rpartition(":")[2])
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if not stat.S_ISSOCK(os.fstat(int(name)).st_mode):
                continue
            with socket.fromfd(int(name), socket.AF_INET, socket.SOCK_STREAM) as copy:
                if ("127.0.0.1", port) in (copy.getpeername(), copy.getsockname()):
                    yield copy.getsockopt(socket.IPPROTO_IP, socket.IP_TOS) >> 2


def await_marks(node: stile.Node, priority: str, work: Callable[[], object]) -> None:
    def is_marked() -> bool:
        work()
        return set(dscps(node)) == {MARKS[priority]}

    eventually(is_marked)


@pytest.mark.parametrize("priority", MARKS)
def test_an_endpoint_marks_both_ends(priority: stile.Priority) -> None:
    with stile.Node(CONFIG) as origin, stile.Node(CONFIG) as target:
        region = target.register(bytearray(8))
        peer = origin.connect(target.address, priority=priority)
        assert peer.priority == priority
        await_marks(target, priority, lambda: peer.add(region.handle.at(0), 1).wait())


@pytest.mark.parametrize("priority", MARKS)
def test_a_transfer_marks_both_ends(priority: stile.Priority) -> None:
    with stile.Node(CONFIG) as origin, stile.Node(CONFIG) as target:
        region = target.register(bytearray(8))
        pages = [(b"12345678", region.handle.at(0))]
        await_marks(
            target, priority, lambda: origin.push(target.address, pages, priority=priority).wait()
        )


def test_an_outbox_marks_both_ends() -> None:
    with (
        stile.Node(CONFIG) as origin,
        stile.Node(CONFIG) as target,
        stile.Inbox(target, block_bytes=8, slots=4) as inbox,
        stile.Outbox(origin, target.address, priority="bulk") as outbox,
    ):

        def hand_off() -> None:
            outbox.send(b"12345678").wait()
            inbox.receive().release()

        await_marks(target, "bulk", hand_off)


def test_an_unknown_priority_is_refused() -> None:
    with stile.Node() as node, pytest.raises(stile.InvalidArgument, match='"urgent", "normal"'):
        node.connect(node.address, priority="high")  # type: ignore[arg-type]
