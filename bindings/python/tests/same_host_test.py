"""Each interface has its payload read from memory on one host, with no call to ask for that."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import stile
from agents import Rank
from engines import Near
from support import MIB, PATIENCE_S, eventually, noise

PAGE = 32 << 10


@pytest.fixture(autouse=True)
def default_settings(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("STILE_MOVERS")
    if "Seccomp:\t2" in Path("/proc/self/status").read_text():
        monkeypatch.setenv("STILE_MOVERS", "1")


def pulled_bytes(node: stile.Node) -> int:
    return int(node.snapshot().counters["pulled_bytes"])


def repeat_until_pulled(node: stile.Node, move: Callable[[int], None]) -> None:
    """A connection's first payload goes as bytes. `move` is given a new seed each time."""
    seeds, before = iter(range(1, 1 << 30)), pulled_bytes(node)

    def has_pulled() -> bool:
        move(next(seeds))
        return pulled_bytes(node) >= before + 4 * MIB

    eventually(has_pulled)


def test_transfers_push_and_pull() -> None:
    with stile.Node() as origin, stile.Node() as target:
        memory, back = np.zeros(MIB, np.uint8), np.zeros(MIB, np.uint8)
        region = target.register(memory)

        def push(seed: int) -> None:
            block = noise(MIB, seed)
            origin.push(target.address, [(block, region.handle.at(0))]).wait(PATIENCE_S)
            assert (memory == block).all()

        def pull(seed: int) -> None:
            memory[:] = noise(MIB, seed)
            origin.pull(target.address, [(back, region.handle.at(0))]).wait(PATIENCE_S)
            assert (memory == back).all()

        repeat_until_pulled(target, push)
        repeat_until_pulled(origin, pull)


def test_an_inbox_gets_blocks() -> None:
    with stile.Node() as sender, stile.Node() as receiver:
        inbox = stile.Inbox(receiver, slots=1, block_bytes=MIB)
        outbox = stile.Outbox(sender, receiver.address, deadline=PATIENCE_S)

        def send(seed: int) -> None:
            data = noise(MIB, seed).tobytes()
            outbox.send(data, id=seed).wait()
            with inbox.receive(PATIENCE_S) as block:
                assert block.data == data

        repeat_until_pulled(receiver, send)


@pytest.mark.parametrize("operation", ["WRITE", "READ"])
def test_nixl_moves_scattered_pages(operation: str) -> None:
    here, there = Rank("here", page_bytes=PAGE), Rank("there", page_bytes=PAGE)
    source, sink = (here, there) if operation == "WRITE" else (there, here)
    here.meet(there)

    def move(seed: int) -> None:
        source.pool[:] = noise(source.pool.size, seed).reshape(source.pool.shape)
        here.move(operation, np.arange(64)[::-1], range(64))
        assert (sink.pool[::-1] == source.pool).all()

    repeat_until_pulled(sink.agent.node, move)
    here.agent.close()
    there.agent.close()


def test_mooncake_writes_and_reads() -> None:
    near, far = Near(), Near()

    def write(seed: int) -> None:
        near.pool[:MIB] = noise(MIB, seed)
        assert near.engine.transfer_sync_write(far.name, near.base, far.base, MIB) == 0
        assert far.read(0, MIB) == near.read(0, MIB)

    def read(seed: int) -> None:
        far.pool[:MIB] = noise(MIB, seed)
        assert near.engine.transfer_sync_read(far.name, near.base, far.base, MIB) == 0
        assert far.read(0, MIB) == near.read(0, MIB)

    repeat_until_pulled(far.node, write)
    repeat_until_pulled(near.node, read)
    near.node.close()
    far.node.close()


def test_the_setting_keeps_payload_on_the_lanes() -> None:
    assert not stile.Config.parse("movers = false").movers
    with stile.Node(stile.Config(movers=False)) as origin, stile.Node() as target:
        region = target.register(np.zeros(MIB, np.uint8))
        for seed in range(20):
            origin.push(target.address, [(noise(MIB, seed), region.handle.at(0))]).wait(PATIENCE_S)
        assert pulled_bytes(target) == 0
