"""A receiver is stopped in mid-write. Once that write has failed, no more of it lands."""

import ctypes
import errno
import itertools
import platform
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from stile.mooncake import TransferEngine
from stile.nixl import nixl_agent, nixlBackendError
from support import MIB

SIZE = 8 * MIB
RECEIVERS = 12  # About one stop in five falls inside a copy.


def refuse_rseq() -> None:
    """To this thread and those that it starts, as a container's seccomp profile may."""
    number = {"x86_64": 334, "aarch64": 293}[platform.machine()]
    load_number, if_equal, give = 0x20, 0x15, 0x06
    steps = [
        (load_number, 0, 0, 0),
        (if_equal, 0, 1, number),
        (give, 0, 0, 0x50000 | errno.ENOSYS),
        (give, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    no_new_privileges, seccomp, by_filter = 38, 22, 2
    prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
    assert prctl(no_new_privileges, word(1), word(0), word(0), word(0)) == 0
    assert prctl(seccomp, word(by_filter), program) == 0


class Nixl:
    def __init__(self, name: str, pool: np.ndarray) -> None:
        self.pool, self._agent = pool, nixl_agent(name)
        self._agent.register_memory([(pool.ctypes.data, SIZE, 0, "")], "DRAM")

    def card(self) -> tuple[bytes, int]:
        return self._agent.get_agent_metadata(), self.pool.ctypes.data

    def write(self, peer: bytes, address: int) -> bool:
        agent, starts = self._agent, (self.pool.ctypes.data, address)
        ours, theirs = (agent.get_xfer_descs([(at, SIZE, 0)], "DRAM") for at in starts)
        handle = agent.initialize_xfer("WRITE", ours, theirs, agent.add_remote_agent(peer))
        try:
            agent.transfer(handle)
            while (state := agent.check_xfer_state(handle)) == "PROC":
                time.sleep(0.001)
        except nixlBackendError:
            return False
        return state == "DONE"


class Mooncake:
    def __init__(self, _name: str, pool: np.ndarray) -> None:
        self.pool, self._engine = pool, TransferEngine()
        assert self._engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
        assert self._engine.register_memory(pool.ctypes.data, SIZE) == 0

    def card(self) -> tuple[str, int]:
        return f"127.0.0.1:{self._engine.get_rpc_port()}", self.pool.ctypes.data

    def write(self, peer: str, address: int) -> bool:
        return self._engine.transfer_sync_write(peer, self.pool.ctypes.data, address, SIZE) == 0


class Receiver:
    def __init__(self, kind: type, path: str, rseq: str) -> None:
        if rseq == "refused":
            refuse_rseq()
        self.card = kind("receiver", np.memmap(path, np.uint8, "r+")).card


def write_until_it_fails(sender: Nixl | Mooncake, card: tuple) -> None:
    for value in itertools.cycle([1, 2]):
        sender.pool[:] = value
        if not sender.write(*card):
            return


@pytest.mark.parametrize("kind", [Nixl, Mooncake])
@pytest.mark.parametrize("rseq", ["glibc's", "unregistered", "refused"])
def test_nothing_lands_once_the_write_has_failed(spawn, tmp_path, monkeypatch, kind, rseq) -> None:
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "2")
    if rseq != "glibc's":
        monkeypatch.setenv("GLIBC_TUNABLES", "glibc.pthread.rseq=0")
    paths = [str(tmp_path / str(at)) for at in range(RECEIVERS)]
    pools = [np.memmap(path, np.uint8, "w+", shape=SIZE) for path in paths]
    with ThreadPoolExecutor(RECEIVERS) as threads:
        receivers = list(threads.map(lambda path: spawn(Receiver, kind, path, rseq), paths))
        writers = []
        for receiver, pool in zip(receivers, pools):
            sender = kind(f"sender {len(writers)}", np.zeros(SIZE, np.uint8))
            writers.append(threads.submit(write_until_it_fails, sender, receiver.card()))
            while pool[SIZE // 4] != 2 and not writers[-1].done():
                time.sleep(0)
            receiver.freeze()
        for writer in writers:
            writer.result()

    before = [pool.tobytes() for pool in pools]
    for receiver in receivers:
        receiver.thaw()
    time.sleep(0.4)  # A late copy would be the first thing that its thread did.
    assert all(2 in was for was in before)
    assert [pool.tobytes() != was for pool, was in zip(pools, before)] == [False] * RECEIVERS
