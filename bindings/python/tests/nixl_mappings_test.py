"""NIXL's transfers into the same bytes of a file keep their order, through whichever mappings."""

import ctypes
import mmap
import os
import struct

import numpy as np
import pytest
import stile
from agents import PAGE, Rank
from nixl_senders_test import attach_a_segment_twice
from support import eventually

STEP = mmap.ALLOCATIONGRANULARITY
CLONE_NEWIPC = 0x08000000


def use_one_file(ranks: list[Rank], steps: list[int]) -> list[np.ndarray]:
    """Each gets one page, so many steps into the file. Their mappings start at different steps."""
    views = []
    with open(os.memfd_create("pool"), "r+b") as file:
        file.truncate(3 * STEP)
        for first, (each, step) in enumerate(zip(ranks, steps, strict=True)):
            mapping = mmap.mmap(file.fileno(), 0, offset=first * STEP)
            views.append(np.frombuffer(mapping, np.uint8, PAGE, (step - first) * STEP))
            each.agent.register_memory(described(views[-1]), "DRAM")
            each.views = views  # For as long as its agent lasts.
    return views


def described(view: np.ndarray) -> list[tuple[int, int, int]]:
    return [(view.ctypes.data, view.nbytes, 0)]


def start_behind_a_stall(near: Rank, far: list[Rank], handles: list[object]) -> None:
    near.agent.node.inject(stile.Fault.STALL, peer=far[0].agent.node.address)
    for handle in handles:
        near.agent.transfer(handle)


def prepare_writes(sender: Rank, receivers: list[Rank], views: list[np.ndarray]) -> list[object]:
    writes = []
    for at, receiver in enumerate(receivers):
        sender.pool[at], receiver.pages[:1] = at + 1, described(views[at])
        sender.meet(receiver)
        writes.append(sender.prepare("WRITE", [at], [0]))
    return writes


@pytest.fixture(autouse=True)
def no_deadline(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "3600")


def test_writes_keep_their_order_through_two_mappings_of_one_file(rank) -> None:
    sender, receivers = rank("sender"), [rank("first"), rank("second")]
    views = use_one_file(receivers, [1, 1])
    start_behind_a_stall(sender, receivers, writes := prepare_writes(sender, receivers, views))
    sender.move("WRITE", [1], [1])  # The second would have gone ahead of this one.
    sender.agent.node.clear_faults()
    for write in writes:
        sender.finish(write)
    assert (views[0] == 2).all()


def test_reads_do_too(rank) -> None:
    reader, owners, reads = rank("reader"), [rank("first", seed=1), rank("second", seed=2)], []
    views = use_one_file([reader, reader], [1, 1])
    pages = [*described(views[0]), *described(views[1]), reader.pages[0]]
    reader.here = reader.agent.prep_xfer_dlist("", pages, "DRAM")
    for at, owner in enumerate(owners):
        reader.meet(owner)
        reads.append(reader.prepare("READ", [at], [0]))
    start_behind_a_stall(reader, owners, reads)
    reader.move("READ", [2], [0])
    reader.agent.node.clear_faults()
    for read in reads:
        reader.finish(read)
    assert (views[0] == owners[1].pool[0]).all()


def test_a_write_to_other_bytes_of_the_file_does_not_wait(rank) -> None:
    sender, receivers = rank("sender"), [rank("first"), rank("second")]
    views = use_one_file(receivers, [1, 2])
    start_behind_a_stall(sender, receivers, writes := prepare_writes(sender, receivers, views))
    eventually(views[1].all)
    assert sender.agent.check_xfer_state(writes[0]) == "PROC"
    sender.agent.node.clear_faults()
    for write in writes:
        sender.finish(write)


def test_segments_of_two_namespaces_do_not_wait_for_each_other(isolated, rank) -> None:
    if not isolated:
        return
    sender, receivers, views = rank("sender"), [rank("first"), rank("second")], []
    for each in receivers:
        assert ctypes.CDLL(None).unshare(CLONE_NEWIPC) == 0
        each.namespace = open("/proc/thread-self/ns/ipc")  # Or the next could get its number.
        views.append(attach_a_segment_twice()[0])
        each.agent.register_memory(described(views[-1]), "DRAM")
    start_behind_a_stall(sender, receivers, writes := prepare_writes(sender, receivers, views))
    eventually(views[1].all)
    sender.agent.node.clear_faults()
    for write in writes:
        sender.finish(write)


def test_files_look_like_sound_registrations_to_release_0_3(rank) -> None:
    use_one_file([owner := rank("owner")], [0])
    metadata, header = owner.agent.get_agent_metadata(), struct.Struct("<10sHQQII")
    _, version, _, _, name_bytes, address_bytes = header.unpack_from(metadata)
    rows = list(struct.iter_unpack("<3Q", metadata[header.size + name_bytes + address_bytes : -8]))
    assert version == 1 and len(rows) > 2
    assert all(address < address + size < 1 << 64 for address, size, _ in rows)
