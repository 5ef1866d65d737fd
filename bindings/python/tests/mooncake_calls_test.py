"""The Mooncake engine's calls by arrays, pages and fragments, its notifications, and its hints."""

import sys

import numpy as np
import pytest
from engines import PAGE, SIZE, Near, Worker
from stile import Direction, Fault
from stile.mooncake import (
    CompletionNotificationFallback,
    ScatterTransferCompletionStatus,
    TransferNotify,
    TransferOpcode,
)
from support import MIB, PATIENCE_S, at_every_step, eventually, interrupt

WRITE, READ = TransferOpcode.Write, TransferOpcode.Read


@pytest.fixture
def peer():
    worker = Worker()
    assert worker.engine.register_memory(worker.base, SIZE) == 0
    return worker


def test_hints_are_taken_by_position_and_by_name(near, peer):
    engine, one = near.engine, (peer.name, near.base, peer.base, 8)
    many = peer.name, [near.base + 8], [peer.base + 8], [8]
    assert engine.transfer_sync_write(*one, nic_hint="mlx5_0") == 0
    assert engine.transfer_sync(*one, WRITE, None, "tcp", "") == 0
    assert engine.batch_transfer_sync_write(*many, "", "") == 0
    assert near.status(engine.batch_transfer_async(*many, READ, "", "", False)) == 0
    assert near.status(engine.transfer_submit_write(*one, "", "")) == 0
    assert peer.read(0, 17) == near.read(0, 16) + b"\0"


def test_a_caller_that_wants_completion_notification_is_told_to_poll(near, peer):
    many = peer.name, [near.base], [peer.base], [8]
    with pytest.raises(CompletionNotificationFallback):
        near.engine.batch_transfer_async(*many, WRITE, enable_completion_notification=True)
    assert (near.engine.completion_fd(), near.engine.drain_completions()) == (-1, [])
    assert near.write(peer, PAGE) == 0 and peer.read(0, 8) == bytes(8)


def test_a_notification_arrives_once_and_only_if_its_transfer_has(near, peer):
    def send(offset, size, opcode, msg):
        one = peer.name, near.base, peer.base + offset, size
        return near.engine.transfer_sync(*one, opcode, TransferNotify("prefill\0é", msg))

    assert send(0, 8 * MIB, WRITE, "written") == send(0, 8, READ, "read") == 0
    assert send(SIZE, 8, WRITE, "refused") == send(SIZE - 8, 8, WRITE, "x" * 5000) == -1
    expected = [TransferNotify("prefill\0é", msg) for msg in ("written", "read")]
    assert (peer.engine.get_notifies(), peer.engine.get_notifies()) == (expected, [])
    assert peer.read() == near.read(0, 8 * MIB) + bytes(SIZE - 8 * MIB)


def test_memory_that_is_not_remotely_accessible_serves_only_its_own_engine(near):
    own = Worker()
    assert own.engine.register_memory(own.base, SIZE, remote_accessible=False) == 0
    assert own.engine.register_memory(own.base, 8) == -7
    assert near.write(own) == near.engine.transfer_sync_read(own.name, near.base, own.base, 8) == -1
    assert not own.pool.any()
    assert own.engine.transfer_sync_read(near.name, own.base, near.base, PAGE) == 0
    assert own.read(0, PAGE) == near.read(0, PAGE)
    assert own.engine.unregister_memory(own.base) == 0


@pytest.mark.parametrize("kind", [np.int64, np.uint64, ">i8"])
def test_arrays_are_read_whatever_their_stride_and_byte_order(near, peer, kind):
    offsets = np.arange(20) * PAGE
    arrays = [
        each.astype(kind)[::-2]
        for each in (near.base + offsets, peer.base + offsets, np.full(20, PAGE))
    ]
    assert near.engine.batch_transfer_sync_write_arrays(peer.name, *arrays) == 0
    pages = (bytes(PAGE) + near.read(at + PAGE, PAGE) for at in offsets[::2])
    assert peer.read(0, 20 * PAGE) == b"".join(pages)
    arrays[2] = np.full(10, -1)
    assert near.engine.batch_transfer_async_read_arrays(peer.name, *arrays) == 0


def test_pages_go_to_the_same_places_in_each_field_and_no_index_wraps_around(near, peer):
    fields = np.array([[near.base + at, 100, peer.base + at, 256, 64] for at in (0, MIB)])
    here, there = np.array([5, 0]), np.array([1, 3])
    assert near.engine.batch_transfer_sync_write_pages(peer.name, here, there, fields, 1) == 0
    expected = np.zeros(SIZE, np.uint8)
    for at in (0, MIB):
        for local, remote in zip(at + 100 * here, at + 256 * there):
            expected[remote : remote + 64] = near.pool[local : local + 64]
    for bad in ([0, -1], [0, 1 << 56], [0]):
        write = near.engine.batch_transfer_sync_write_pages
        assert write(peer.name, here, np.array(bad), fields) == -1
    assert peer.read() == expected.tobytes()
    assert near.engine.batch_transfer_sync_read_pages(peer.name, here + 1, there, fields) == 0
    assert near.read(MIB + 600, 64) == near.read(MIB + 500, 64)


def test_a_scatter_transfer_moves_its_fragments_if_all_fit_their_capacities(near, peer):
    def fragments(capacity, local_offset=0):
        allocations = [near.base], [SIZE], [peer.base], [capacity]
        return peer.name, *allocations, [[local_offset, 16]], [[0, MIB]], [[8, MIB]]

    statuses = ScatterTransferCompletionStatus
    for call in ("submit_scatter_write", "scatter_transfer_sync_write_with_ticket"):
        assert near.call(call, *fragments(2 * MIB - 1)).status == statuses.FAILED_DRAINED
    assert not peer.pool.any() and near.engine.send_probe(peer.name) == 0
    near.node.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    ticket = near.engine.submit_scatter_write(*fragments(2 * MIB))
    assert ticket.drain(1) == statuses.COMPLETION_UNKNOWN and not ticket.drained
    near.node.clear_faults()
    assert ticket.drain(1000 * PATIENCE_S) == statuses.COMPLETED and ticket.drained
    assert peer.read(0, 2 * MIB) == near.read(0, 8) + bytes(MIB - 8) + near.read(16, MIB)
    ticket = near.engine.scatter_transfer_sync_read_with_ticket(*fragments(2 * MIB, 8))
    assert ticket.status == statuses.COMPLETED and near.read(8, 8) == near.read(0, 8)


def test_statuses_come_by_the_batch_and_a_freed_batch_goes_on(near, peer):
    engine, done = near.engine, near.submit(peer, SIZE - PAGE)
    eventually(lambda: not engine._running().core.unfinished())
    near.node.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    stalled = near.submit(peer, 0, 8 * MIB)
    assert engine.batch_transfer_check_status([stalled, done, 999]) == [0, 1, -1]
    assert (engine.free_batch_id(done), engine.free_batch_id(stalled)) == (0, 1)
    assert engine.batch_transfer_check_status([stalled, done]) == [-1, -1]
    near.node.clear_faults()
    assert engine.unregister_memory(near.base) == 0
    assert peer.read(0, 8 * MIB) == near.read(0, 8 * MIB)


def test_wherever_checking_a_batch_of_statuses_is_interrupted_it_may_be_asked_again(peer):
    near, batch_ids, codes = Near(), [], []

    def submit():
        batch_ids[:] = near.submit(peer), near.submit(peer)
        eventually(lambda: not near.engine._running().core.unfinished())

    def check_once():
        statuses = near.engine.batch_transfer_check_status(batch_ids)
        sys.setprofile(None)
        codes.append(statuses)

    submit()
    for _ in at_every_step(check_once, interrupt, returns_too=True):
        statuses = codes.pop() if codes else near.engine.batch_transfer_check_status(batch_ids)
        assert statuses == [1, 1]
        submit()


def test_a_notification_may_be_bytes_and_loses_none(near, peer):
    one = peer.name, near.base, peer.base, 8, WRITE
    assert near.engine.transfer_sync(*one, TransferNotify(b"prefill", b"\xff\0")) == 0
    assert peer.engine.get_notifies() == [TransferNotify("prefill", b"\xff\0")]
    with pytest.raises(TypeError):
        near.engine.transfer_sync(*one, TransferNotify("prefill", 7))


def test_a_tickets_status_prints_by_name_and_no_allocation_wraps_around(near, peer):
    allocations = [2**64 - 1], [8], [peer.base], [8]
    ticket = near.engine.submit_scatter_write(peer.name, *allocations, [[0]], [[0]], [[0]])
    assert str(ticket.status) == "ScatterTransferCompletionStatus.FAILED_DRAINED"


def test_calls_that_need_mooncakes_own_internals_are_refused(near, caplog):
    assert near.engine.reset_reshard_peers_quiescent([near.name]) == -1 and "NVLink" in caplog.text
    with pytest.raises(NotImplementedError, match="Stile"):
        near.engine.get_engine_ptr()
