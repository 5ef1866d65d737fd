"""A dead sender's write never lands on a later transfer that has succeeded, by either API."""

import contextlib
import ctypes
import mmap
import os

import numpy as np
import pytest
from agents import PAGE, Rank
from engines import Far, Near
from mooncake_senders_test import ONES, DeliveringRelay
from stile.nixl import nixlBackendError
from support import StillOpen, eventually, private_host


class Doomed(Rank):
    def write(self, metadata, page, fill, waits):
        self.pool[0] = fill
        self.there = self.agent.prep_xfer_dlist(
            self.agent.add_remote_agent(metadata), [page], "DRAM"
        )
        (self.move if waits else self.start)("WRITE", [0], [0])


@pytest.fixture
def behind_a_relay(tmp_path, monkeypatch):
    """Makes a receiver, and the relay before it, which holds a write of ones."""

    def make(kind, *arguments):
        lane, settings = f"{private_host()}:7000", tmp_path / "stile.toml"
        relay = relays.enter_context(DeliveringRelay(lane))
        settings.write_text(f'[[lane]]\nlisten = "{lane}"\nadvertise = "{relay.address}"\n')
        with monkeypatch.context() as patch:
            patch.setenv("STILE_CONFIG", str(settings))
            return kind(*arguments), relay

    with contextlib.ExitStack() as relays:
        yield make


def kill_in_mid_write(doomed, receiver, page, relay):
    doomed.write(receiver.agent.get_agent_metadata(), page, 1, False)
    eventually(lambda: relay.holds)
    doomed.kill()
    relay.refuse(False)


@pytest.mark.parametrize("later", ["WRITE", "READ"])
@pytest.mark.parametrize("is_a_first_contact", [True, False])
def test_by_nixl(behind_a_relay, rank, spawn, later, is_a_first_contact):
    receiver, relay = behind_a_relay(rank, "receiver")
    other, doomed = rank("other", seed=1), spawn(Doomed, "doomed")
    other.meet(receiver)
    receiver.meet(other)
    if not is_a_first_contact:  # Then the living sender's ticket is the older.
        other.move("WRITE", [1], [1])
        doomed.write(receiver.agent.get_agent_metadata(), receiver.pages[2], 2, True)
    kill_in_mid_write(doomed, receiver, receiver.pages[0], relay)
    (other if later == "WRITE" else receiver).move(later, [0], [0])
    relay.deliver()
    assert (receiver.pool[0] == other.pool[0]).all()


def test_a_write_to_an_agent_that_is_closing_is_a_backend_error(rank):
    sender, receiver = rank("sender"), rank("receiver", seed=1)
    sender.meet(receiver)
    receiver.agent._session.close(raises=True)  # As close() does, before it closes the node.
    with pytest.raises(nixlBackendError, match="no tickets"):
        sender.move("WRITE", [0], [0])


def map_a_file_twice():
    with open(os.memfd_create("pool"), "r+b") as file:
        file.truncate(PAGE)
        return [np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint8) for _ in range(2)]


def attach_a_segment_twice():
    """They last as long as this process."""
    ipc_private, ipc_rmid, libc = 0, 0, ctypes.CDLL(None)
    libc.shmat.restype = ctypes.POINTER(ctypes.c_uint8)
    segment = libc.shmget(ipc_private, ctypes.c_size_t(PAGE), 0o600)
    assert segment >= 0
    views = [np.ctypeslib.as_array(libc.shmat(segment, None, 0), [PAGE]) for _ in range(2)]
    assert libc.shmctl(segment, ipc_rmid, None) == 0
    return views


@pytest.mark.parametrize("map_twice", [map_a_file_twice, attach_a_segment_twice])
def test_by_nixl_through_another_mapping_of_the_same_file(behind_a_relay, rank, spawn, map_twice):
    receiver, relay = behind_a_relay(rank, "receiver")
    other, doomed = rank("other", seed=1), spawn(Doomed, "doomed")
    views = map_twice()
    receiver.pages = [(view.ctypes.data, PAGE, 0) for view in views]
    receiver.views = views  # For as long as its agent lasts.
    receiver.agent.register_memory(receiver.pages, "DRAM")
    other.meet(receiver)
    kill_in_mid_write(doomed, receiver, receiver.pages[0], relay)
    other.move("WRITE", [0], [1])
    relay.deliver()
    assert (views[0] == other.pool[0]).all()


class Sharer(Rank):
    """It registers the whole of a file, as its only page."""

    def __init__(self, name, path):
        super().__init__(name)
        self.view = np.memmap(path, np.uint8)
        self.pages = [(self.view.ctypes.data, PAGE, 0)]
        self.agent.register_memory(self.pages, "DRAM")

    def introduce(self):
        return self.agent.get_agent_metadata(), self.pages


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="journal/bugs/two-mappings-of-one-file.md")
def test_by_nixl_through_another_process_that_maps_the_file(behind_a_relay, rank, spawn, tmp_path):
    (path := tmp_path / "pool").write_bytes(bytes(PAGE))
    receiver, relay = behind_a_relay(Sharer, "receiver", path)
    other, doomed = rank("other", seed=1), spawn(Doomed, "doomed")
    metadata, pages = spawn(Sharer, "neighbour", str(path)).introduce()
    other.there = other.agent.prep_xfer_dlist(other.agent.add_remote_agent(metadata), pages, "DRAM")
    with receiver.agent:
        doomed.write(receiver.agent.get_agent_metadata(), receiver.pages[0], 1, False)
        eventually(lambda: relay.holds)
        doomed.kill()
        other.move("WRITE", [0], [0])
        relay.deliver()
    if (receiver.view != other.pool[0]).any():
        raise StillOpen


def test_by_mooncake_on_the_receivers_own_read(behind_a_relay, spawn):
    receiver, relay = behind_a_relay(Near)
    other, doomed = Near(), Far(spawn).register()
    other.pool[:PAGE] = 2
    assert doomed.process.call("write_bytes_to_buffer", doomed.base, ONES, PAGE) == 0
    write = relay.address, doomed.base, receiver.base, PAGE
    assert doomed.process.call("transfer_submit_write", *write) > 0
    eventually(lambda: relay.holds)
    doomed.process.kill()
    assert receiver.engine.transfer_sync_read(other.name, receiver.base, other.base, PAGE) == 0
    relay.deliver()
    assert receiver.read(0, PAGE) == other.read(0, PAGE)
