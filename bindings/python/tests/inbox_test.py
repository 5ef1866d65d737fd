"""Inboxes and outboxes, from Python."""

import asyncio
import re
import subprocess
import types
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import stile
from support import MIB, ROOT, eventually, run_program

Boxes = types.SimpleNamespace


@pytest.fixture
def boxes() -> Iterator[Boxes]:
    """An inbox of one slot, and an outbox to it."""
    with stile.Node() as sender, stile.Node() as receiver:
        inbox = stile.Inbox(receiver, slots=1, block_bytes=MIB)
        outbox = stile.Outbox(sender, receiver.address, deadline=60)
        yield Boxes(sender=sender, receiver=receiver, inbox=inbox, outbox=outbox)


def test_the_manuals_example_runs() -> None:
    run_program(re.findall(r"```python\n(.*?)```", (ROOT / "docs/inbox.md").read_text(), re.S)[0])


def test_a_block_has_its_id_sender_and_bytes_and_its_buffer_is_given_back(boxes: Boxes) -> None:
    data = bytearray(np.random.default_rng(1).bytes(MIB))
    boxes.outbox.send(data, id=2**64 - 1).wait()
    with boxes.inbox.receive(timeout=10) as block:
        assert (block.id, block.sender.text) == (2**64 - 1, boxes.sender.address.text)
        assert block.data == data
    data.clear()
    with pytest.raises(TimeoutError):
        boxes.inbox.receive(timeout=0.01)


def test_a_released_block_and_its_view_raise_and_keep_no_slot(boxes: Boxes) -> None:
    for text in b"one", b"two":
        boxes.outbox.send(text, id=7)
    with boxes.inbox.receive(10) as block:
        view = block.data
        block.release()
    with boxes.inbox.receive(10) as second:
        with pytest.raises(stile.InvalidArgument, match="block 7 has been released"):
            block.release()
        with pytest.raises(stile.InvalidArgument, match="block 7 has been released"):
            block.data
        with pytest.raises(ValueError, match="released"):
            view[0] = 0
        assert (second.data, boxes.inbox.status().taken) == (b"two", 1)


@pytest.mark.parametrize("how", ["frombuffer", "ndarray", "asarray", "slice"])
def test_a_view_that_outlives_the_release_keeps_its_bytes(boxes: Boxes, how: str) -> None:
    for text in b"one", b"two":
        boxes.outbox.send(text)
    with boxes.inbox.receive(10) as block:
        view = {
            "frombuffer": lambda: np.frombuffer(block.data, np.uint8),
            "ndarray": lambda: np.ndarray(3, np.uint8, buffer=block.data),
            "asarray": lambda: np.asarray(block.data),
            "slice": lambda: block.data[:],
        }[how]()
    with pytest.raises(stile.Timeout, match="1 of the 1 slots have been released, but are kept"):
        boxes.inbox.receive(0.1)
    if how == "slice":
        with pytest.raises(stile.InvalidArgument, match="no block can come"):
            boxes.inbox.receive()
    assert bytes(view) == b"one"
    del view
    assert boxes.inbox.receive(10).data == b"two"


def test_a_view_outlives_its_inbox_and_node() -> None:
    with stile.Node() as node:
        inbox = stile.Inbox(node)
        stile.Outbox(node, node.address).send(b"kept")
        view = inbox.receive(10).data
    with pytest.raises(stile.Closed):
        inbox.receive()
    del inbox, node
    assert view == b"kept"


def test_slots_lie_in_the_callers_memory_until_the_inbox_is_closed() -> None:
    memory = bytearray(16)
    with stile.Node() as node:
        with pytest.raises(stile.InvalidArgument, match="do not fit"):
            stile.Inbox(node, 3, 8, memory=memory)
        with stile.Inbox(node, 2, 8, memory=memory) as inbox:
            with stile.Outbox(node, node.address) as outbox:
                for text in b"one", b"two":
                    outbox.send(text)
            with inbox.receive(0), inbox.receive(0) as block:
                assert memory[block.offset :][: block.size_bytes] == b"two"
        memory.clear()


def test_bad_arguments_are_refused_and_harm_nothing(boxes: Boxes) -> None:
    for slots in 0, -1, 2**70:
        with pytest.raises(stile.InvalidArgument, match="slots"):
            stile.Inbox(boxes.sender, slots)
    with pytest.raises(stile.InvalidArgument, match="has an inbox already"):
        stile.Inbox(boxes.receiver)
    for deadline in 1, float("nan"):
        with pytest.raises(stile.InvalidArgument, match="two seconds"):
            stile.Outbox(boxes.sender, boxes.receiver.address, deadline=deadline)
    with pytest.raises(stile.InvalidArgument, match="not -1"):
        boxes.outbox.send(b"", id=-1)
    with pytest.raises(TypeError):
        boxes.outbox.send("text")
    with pytest.raises(stile.InvalidArgument, match="too long"):
        boxes.outbox.send(bytes(MIB + 1)).wait()
    boxes.outbox.send(b"")
    boxes.outbox.flush(10)
    boxes.inbox.close()
    with pytest.raises(stile.NotFound, match="has closed it"):
        boxes.outbox.send(b"").wait()
    boxes.outbox.close()
    with pytest.raises(stile.Closed):
        boxes.outbox.send(b"")
    assert [block.size_bytes for block in boxes.inbox] == [0]


def test_a_failure_that_nobody_waited_for_is_raised_by_a_flush_or_else_logged(
    boxes: Boxes, caplog: pytest.LogCaptureFixture
) -> None:
    boxes.outbox.send(bytes(MIB + 1))
    boxes.outbox.send(b"fine").wait()
    boxes.inbox.receive(0)
    boxes.outbox.send(b"fine").wait()
    boxes.inbox.receive(0)
    boxes.outbox.send(b"fine")
    with pytest.raises(stile.InvalidArgument, match="too long"):
        boxes.outbox.flush(10)
    boxes.outbox.flush(10)
    caplog.clear()
    stile.Outbox(boxes.sender, boxes.receiver.address).send(bytes(MIB + 1))
    eventually(lambda: "1 block(s)" in caplog.text and "too long" in caplog.text)


def test_a_flush_raises_the_first_failure_that_no_wait_has(boxes: Boxes) -> None:
    seen, unseen = (boxes.outbox.send(bytes(MIB + extra)) for extra in (1, 2))
    boxes.outbox.send(b"fine").wait()
    boxes.inbox.receive(0)
    boxes.outbox.send(b"fine")
    with pytest.raises(stile.InvalidArgument):
        seen.wait()
    with pytest.raises(stile.InvalidArgument, match=str(MIB + 2)):
        boxes.outbox.flush(10)
    assert unseen.done()


def test_a_held_block_says_why_and_can_be_cancelled(boxes: Boxes) -> None:
    boxes.outbox.send(b"one").wait()
    held = boxes.outbox.send(b"two")
    eventually(lambda: boxes.outbox.state is stile.TransferState.HELD)
    with pytest.raises(stile.Timeout, match="inbox is full"):
        held.wait(0)
    held.cancel()
    with pytest.raises(stile.Cancelled):
        held.wait(0)
    assert boxes.outbox.pending == 0


def test_tasks_send_and_receive_and_a_cancelled_one_takes_nothing(boxes: Boxes) -> None:
    async def receive_all() -> list[int]:
        ids = []
        async for block in boxes.inbox:
            with block:
                ids.append(block.id)
        return ids

    async def main() -> list[int]:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(boxes.inbox.receive_async(), 0.01)
        receiving = asyncio.create_task(receive_all())
        await boxes.outbox.send(b"first", id=0)
        for id in range(1, 50):
            boxes.outbox.send(b"more", id=id)
        await boxes.outbox.flush_async()
        boxes.receiver.close()
        return await receiving

    assert asyncio.run(main()) == list(range(50))


def test_a_program_that_exits_first_delivers_its_blocks(boxes: Boxes) -> None:
    address = boxes.receiver.address.text
    run_program(f"import stile\nstile.Outbox(stile.Node(), {address!r}).send(b'x' * {MIB}, id=3)")
    assert boxes.inbox.receive(0).data == b"x" * MIB


def test_a_fork_leaves_the_parents_boxes_alone_and_may_have_its_own() -> None:
    run_program(
        """
import os, pytest, stile
node = stile.Node()
inbox, outbox = stile.Inbox(node, 4, 8), stile.Outbox(node, node.address)
outbox.send(b"parent").wait()
if (child := os.fork()) == 0:
    for inherited in inbox.poll, lambda: outbox.send(b""):
        pytest.raises(stile.Closed, inherited)
    stile.Outbox(stile.Node(), node.address).send(b"child")
    raise SystemExit
assert os.waitpid(child, 0)[1] == 0
outbox.send(b"again")
assert [bytes(inbox.receive(10).data) for _ in range(3)] == [b"parent", b"child", b"again"]
"""
    )


def test_an_agent_frees_the_slot_of_a_program_that_dies(tmp_path: Path) -> None:
    socket = str(tmp_path / "inbox")
    command = [str(Path(stile.__file__).parents[2] / "stile"), "agent", "--inbox-slots", "1"]
    command += ["--inbox", socket, "--region-file", socket + "r", "--control-socket", socket + "c"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as agent:
        try:
            assert agent.stdout is not None
            address = agent.stdout.readline().strip().removeprefix("address=")
            with stile.Node() as node, stile.Outbox(node, address) as outbox:
                for text in b"one", b"two":
                    outbox.send(text)
                take = f"block = stile.Inbox.attach({socket!r}).receive(10)"
                run_program(f"import os, stile\n{take}\nos._exit(block.data != b'one')")
                with stile.Inbox.attach(socket) as inbox:
                    assert asyncio.run(inbox.receive_async()).data == b"two"
        finally:
            agent.terminate()
