"""No transfer of the Mooncake engine touches memory that has since been put to another use."""

from pathlib import Path

import pytest
from engines import PAGE, SIZE, Near, Worker
from stile.mooncake import ScatterTransferCompletionStatus, TransferEngine
from stile.mooncake._running import TUNING
from support import MIB, private_host


def registered():
    worker = Worker()
    assert worker.engine.register_memory(worker.base, SIZE) == 0
    return worker


def test_dropping_a_ticket_waits_for_its_transfer(near):
    peer = registered()
    pair = peer.name, [near.base], [SIZE], [peer.base], [SIZE]
    ticket = near.engine.submit_scatter_read(*pair, [[0]], [[0]], [[SIZE]])
    transfer = ticket._transfer
    del ticket
    assert transfer.wait(0)


def test_a_scatter_write_does_not_take_what_is_registered_while_its_lists_are_read(near):
    peer = registered()

    class Offset:
        def __index__(self):
            assert peer.engine.unregister_memory(peer.base) == 0
            for _ in range(100):  # Longer than a round trip, within which clocks cannot tell.
                assert near.engine.send_probe(peer.name) == 0
            assert peer.engine.register_memory(peer.base, SIZE) == 0
            return 0

    pair = peer.name, [near.base], [SIZE], [peer.base], [SIZE]
    ticket = near.engine.scatter_transfer_sync_write_with_ticket(*pair, [[Offset()]], [[0]], [[8]])
    assert ticket.status == ScatterTransferCompletionStatus.FAILED_DRAINED
    assert peer.read(0, 8) == bytes(8)


def test_a_buffer_that_a_dead_process_added_after_the_first_transfer_is_refused_too(near):
    peer = Worker(private_host())
    assert peer.engine.register_memory(peer.base, MIB) == near.write(peer) == 0
    assert peer.engine.register_memory(peer.base + MIB, MIB) == near.write(peer) == 0
    peer.engine = None
    peer.engine = TransferEngine()
    assert peer.engine.initialize(peer.name, "P2PHANDSHAKE", "tcp", "") == 0
    assert peer.engine.register_memory(peer.base, SIZE) == 0
    assert near.write(peer, MIB) == -1
    assert not peer.pool[MIB:].any()


def restart_until_its_name_is_new(peer: Worker) -> str:
    host, port = peer.own_name.split(":")
    for _ in range(3):  # One successor in 20,000 draws the same tag.
        peer.engine = None
        peer.engine = TransferEngine()
        assert peer.engine.initialize(peer.name, "P2PHANDSHAKE", "tcp", "") == 0
        if peer.engine.get_rpc_port() != int(port):
            break
    assert peer.engine.register_memory(peer.base, SIZE) == 0
    return f"{host}:{peer.engine.get_rpc_port()}"


def test_so_is_one_that_it_added_after_the_last(near: Near) -> None:
    peer = Worker(f"{private_host()}:7000")
    assert peer.engine.register_memory(peer.base, MIB) == near.write(peer) == 0
    assert peer.engine.register_memory(peer.base + MIB, MIB) == 0
    restart_until_its_name_is_new(peer)
    assert near.write(peer, MIB) == -1
    assert not peer.pool[MIB:].any()
    assert near.engine.send_probe(peer.name) == near.write(peer, MIB) == 0


@pytest.mark.parametrize("port_is_in", ["the call", "STILE_HOST"])
def test_a_sender_that_never_met_the_dead_process_of_a_fixed_port_is_refused_until_a_probe(
    near: Near, monkeypatch: pytest.MonkeyPatch, port_is_in: str
) -> None:
    host = private_host()
    if port_is_in == "STILE_HOST":
        monkeypatch.setenv("STILE_HOST", f"{host}:7000")
    peer = Worker(f"{host}:7000" if port_is_in == "the call" else host)
    peer.name = old_name = peer.own_name
    new_name = restart_until_its_name_is_new(peer)
    assert near.write(peer) == near.write(peer) == -1
    assert not peer.pool.any()

    peer.name = new_name
    assert near.write(peer) == 0
    peer.name = old_name
    assert near.engine.send_probe(old_name) == near.write(peer, PAGE) == 0
    assert peer.read(0, 2 * PAGE) == near.read(0, 2 * PAGE)


@pytest.mark.parametrize("size", [1, MIB])
def test_a_late_write_to_a_freed_managed_buffer_does_not_land_in_the_next_ones(near, size):
    peer = Worker()
    at = peer.base = peer.engine.allocate_managed_buffer(size)
    assert near.write(peer, 0, size) == 0
    for _ in range(1000):
        assert peer.engine.free_managed_buffer(at, size) == 0
        at = peer.engine.allocate_managed_buffer(size)
        assert at != peer.base
    assert near.write(peer, 0, size) == -1


def test_a_managed_buffer_is_all_zeros_also_when_its_address_is_used_again(monkeypatch):
    monkeypatch.setitem(TUNING, "most_resting", 0)
    engine = Worker().engine
    first = engine.allocate_managed_buffer(PAGE)
    assert engine.write_bytes_to_buffer(first, b"old", 3) == 0
    assert engine.free_managed_buffer(first, PAGE) == 0
    assert engine.allocate_managed_buffer(PAGE) == first
    assert engine.read_bytes_from_buffer(first, PAGE) == bytes(PAGE)


def test_freeing_scattered_managed_buffers_takes_no_mappings(near):
    def mappings():
        return len(Path("/proc/self/maps").read_bytes().splitlines())

    buffers = [near.engine.allocate_managed_buffer(2 * PAGE) for _ in range(4000)]
    before = mappings()
    assert not any(near.engine.free_managed_buffer(at, 2 * PAGE) for at in buffers[::2])
    assert mappings() - before < 500
