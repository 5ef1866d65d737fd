"""NIXL's agent keeps what is in its care: notifications, running writes, and tensors' memory."""

import contextlib
import ctypes
import mmap
import weakref

import pytest
from stile import nixl
from support import at_every_step, interrupt, run_program

LANES = r"(.* lane \d to .*\n)*"


class Tensor:
    """As one of torch, it does not borrow a mapping that it lies in."""

    def __init__(self, mapping=None):
        self._own = ctypes.create_string_buffer(8)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(mapping or self._own))

    def data_ptr(self):
        return self._address

    def get_device(self):
        return -1

    def is_contiguous(self):
        return True

    def numel(self):
        return 8

    def element_size(self):
        return 1


@pytest.mark.parametrize("call", ["get_new_notifs", "update_notifs", "check_remote_xfer_done"])
def test_an_interrupt_loses_no_notification(ranks, call):
    sender, receiver = ranks
    agent, got = receiver.agent, []

    def take():
        if call == "check_remote_xfer_done":
            got.append(agent.check_remote_xfer_done("sender", b"note"))
        else:
            got.append(getattr(agent, call)())

    sender.move("WRITE", [], [], b"note")
    for _ in at_every_step(take, interrupt):
        was_given = bool(got) and call != "update_notifs"
        got.clear()
        assert agent.update_notifs().pop("sender", []) == ([] if was_given else [b"note"])
        sender.move("WRITE", [], [], b"note")


def test_an_exec_that_fails_gives_no_notification_up(rank):
    receiver = rank("receiver")
    source = f"""
        import contextlib, os, stile
        from stile.nixl import nixl_agent
        agent = nixl_agent("sender")
        agent.add_remote_agent({receiver.agent.get_agent_metadata()!r})
        agent.node.inject(stile.Fault.STALL)
        agent.send_notif("receiver", b"first")
        with contextlib.suppress(FileNotFoundError):
            os.execv("/no/such/program", ["none"])
        agent.node.clear_faults()
        agent.send_notif("receiver", b"second")
    """
    run_program(source, stderr=rf"{LANES}stile: 1 notification.* may be lost if .*\n{LANES}")
    assert receiver.hear("sender", 2) == [b"first", b"second"]


def write_and_exec(receiver, *, deadline_s: int, silence_s: int | None) -> str:
    return f"""
        import ctypes, os, stile
        from stile.nixl import nixl_agent
        os.environ["STILE_NIXL_DEADLINE_S"] = "{deadline_s}"
        agent, page = nixl_agent("sender"), ctypes.create_string_buffer(8)
        agent.register_memory(ours := [(ctypes.addressof(page), 8, 0)], "DRAM")
        agent.add_remote_agent({receiver.agent.get_agent_metadata()!r})
        agent.node.inject(stile.Fault.STALL, seconds={silence_s})
        lists = (agent.get_xfer_descs(each, "DRAM") for each in (ours, [({receiver.base}, 8, 0)]))
        agent.transfer(agent.initialize_xfer("WRITE", *lists, "receiver", b"written"))
        agent.send_notif("receiver", b"alone")
        os.execv("/bin/true", ["true"])
    """


def test_an_exec_waits_for_a_peer_that_is_silent_for_less_than_the_deadline(rank) -> None:
    receiver = rank("receiver")
    run_program(write_and_exec(receiver, deadline_s=60, silence_s=8), stderr=LANES)
    assert sorted(receiver.hear("sender", 2)) == [b"alone", b"written"]


def test_an_exec_waits_for_a_lone_notification_though_another_peer_is_dead(rank) -> None:
    dead, receiver = rank("dead").agent, rank("receiver")
    source = f"""
        import contextlib, os, stile, time
        from stile.nixl import nixl_agent
        os.environ["STILE_NIXL_DEADLINE_S"] = "20"
        agent = nixl_agent("sender")
        agent.add_remote_agent({dead.get_agent_metadata()!r})
        agent.add_remote_agent({receiver.agent.get_agent_metadata()!r})
        agent.node.inject(stile.Fault.STALL, peer={dead.node.address.text!r})
        agent.send_notif("dead", b"lost")
        while not agent.node._core.snapshot()["transfers"]["retrying"]:
            time.sleep(0.01)
        with contextlib.suppress(OSError):
            os.execv("/nonexistent", ["nonexistent"])
        agent.node.inject(stile.Fault.STALL, peer={receiver.agent.node.address.text!r}, seconds=8)
        agent.send_notif("receiver", b"alone")
        os.execv("/bin/true", ["true"])
    """
    run_program(source, stderr=rf"{LANES}stile: 1 notification.*dead.*\n{LANES}")
    assert receiver.hear("sender", 1) == [b"alone"]


def test_an_exec_logs_what_a_silent_peer_has_not_got(rank) -> None:
    logged = rf"{LANES}stile: 1 NIXL transfer.*\n{LANES}stile: 1 notification.*\n{LANES}"
    run_program(write_and_exec(rank("receiver"), deadline_s=2, silence_s=None), stderr=logged)


@pytest.mark.parametrize("end", ["deregister", "close"])
def test_a_mapping_cannot_be_closed_under_a_registered_tensor(rank, end):
    agent, mapping = rank("alone").agent, mmap.mmap(-1, 4096)
    descs = agent.register_memory(Tensor(mapping))
    with pytest.raises(BufferError):
        mapping.close()
    agent.close() if end == "close" else agent.deregister_memory(descs)
    mapping.close()


@pytest.mark.parametrize("way", ["get_xfer_descs", "trim", "by_address_too"])
def test_a_tensor_lives_however_it_was_registered(rank, way):
    agent, tensor = rank("alone").agent, Tensor()
    alive, place = weakref.ref(tensor), agent.get_reg_descs([(tensor.data_ptr(), 8, 0)], "DRAM")
    if way == "get_xfer_descs":
        agent.register_memory(agent.get_xfer_descs(tensor))
    elif way == "trim":
        agent.register_memory(agent.get_reg_descs(tensor).trim())
    else:
        agent.register_memory(place)
        agent.register_memory(tensor)
        agent.deregister_memory(place)
    del tensor
    assert alive() is not None
    agent.deregister_memory(place)
    assert alive() is None


def test_an_interrupted_registration_leaves_no_freed_tensor_registered(rank):
    agent = rank("alone").agent
    tensors = [Tensor()]
    for _ in at_every_step(lambda: agent.register_memory(tensors[0]), interrupt):
        alive = weakref.ref(tensors[0])
        place = agent.get_reg_descs([(tensors[0].data_ptr(), 8, 0)], "DRAM")
        tensors[0] = Tensor()
        is_kept = alive() is not None
        with contextlib.suppress(nixl.nixlNotFoundError):
            agent.deregister_memory(place)
            assert is_kept
