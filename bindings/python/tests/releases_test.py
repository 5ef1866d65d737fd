"""A sender learns which blocks its receiver has finished with."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import threading
import weakref
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import stile
from agent_faults_test import Agent
from support import PATIENCE_S, eventually

Boxes = tuple[stile.Outbox, stile.Inbox]


@pytest.fixture
def boxes() -> Iterator[Boxes]:
    with stile.Node() as sender, stile.Node() as receiver, stile.Inbox(receiver, 8, 64) as inbox:
        with stile.Outbox(sender, receiver.address, keep_buffers=True) as outbox:
            yield outbox, inbox


def test_a_close_with_blocks_left_is_logged_and_their_sender_gets_them_back(
    boxes: Boxes, caplog: pytest.LogCaptureFixture
) -> None:
    outbox, inbox = boxes
    for number in range(3):
        outbox.send(bytes([number]) * 8, 10 + number).wait(PATIENCE_S)
    inbox.receive(PATIENCE_S).release()
    inbox.close()
    assert "2 confirmed blocks" in caplog.text
    with pytest.raises(stile.Closed, match="ids 11, 12") as raised:
        outbox.flush(PATIENCE_S, until="released")
    assert raised.value.unreleased == [(11, b"\1" * 8), (12, b"\2" * 8)]
    outbox.flush(PATIENCE_S, until="released")


def test_a_timeout_names_the_blocks_and_a_task_can_wait_for_them(boxes: Boxes) -> None:
    outbox, inbox = boxes
    outbox.send(array := np.zeros(8), 5).wait(PATIENCE_S)
    kept = weakref.ref(array)
    del array
    with pytest.raises(stile.Timeout) as raised:
        outbox.flush(0.01, until="released")
    assert [block.id for block in raised.value.unreleased] == [5]
    raised.value.unreleased = ()
    del raised
    assert kept() is not None

    async def both() -> None:
        flush = asyncio.create_task(outbox.flush_async(until="released"))
        await asyncio.sleep(0.01)
        assert not flush.done()
        inbox.receive(PATIENCE_S).release()
        await asyncio.wait_for(flush, PATIENCE_S)

    asyncio.run(both())
    assert not outbox._kept


def test_to_await_a_release_does_not_list_the_backlog_at_each_ring(
    boxes: Boxes, monkeypatch: pytest.MonkeyPatch
) -> None:
    outbox, inbox = boxes
    lists, flush_released = [], stile._core.Outbox.flush_released

    def listing(*arguments: object) -> bool:
        lists.append(outbox.pending)
        return flush_released(*arguments)

    monkeypatch.setattr(stile._core.Outbox, "flush_released", listing)
    for _ in range(200):
        outbox.send(b"x")

    async def both() -> None:
        flush = asyncio.create_task(outbox.flush_async(until="released"))
        for _ in range(200):
            await asyncio.sleep(0)
            inbox.receive(PATIENCE_S).release()
        await asyncio.wait_for(flush, PATIENCE_S)

    asyncio.run(both())
    assert lists == [0]


def lose_a_block(boxes: Boxes) -> None:
    outbox, inbox = boxes
    outbox.send(b"lost", 1).wait(PATIENCE_S)
    inbox.close()


def expect_the_lost_block(outbox: stile.Outbox) -> None:
    for _ in range(100):  # Enough for it to look which buffers it may let go of.
        with pytest.raises(stile.Error):
            outbox.send(b"later", 2).wait(PATIENCE_S)
    with pytest.raises(stile.Closed) as raised:
        outbox.flush(PATIENCE_S, until="released")
    assert raised.value.unreleased == [(1, b"lost")] + 100 * [(2, b"later")]
    outbox.flush(PATIENCE_S, until="released")


@pytest.mark.parametrize("step", ["await_releases", "flush_released", "unreleased", "end_flush"])
def test_a_flush_that_is_interrupted_as_it_fails_leaves_its_failure_to_the_next(
    boxes: Boxes, monkeypatch: pytest.MonkeyPatch, step: str
) -> None:
    real = getattr(stile._core.Outbox, step)

    def interrupted(*arguments: object) -> bool:
        with contextlib.suppress(stile.Error):
            if real(*arguments) is False:
                return False
        raise KeyboardInterrupt

    lose_a_block(boxes)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(stile._core.Outbox, step, interrupted)
        boxes[0].flush(PATIENCE_S, until="released")
    expect_the_lost_block(boxes[0])


def test_and_to_a_plain_one(boxes: Boxes, monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupted(*_: object) -> None:
        raise KeyboardInterrupt

    outbox, _ = boxes
    outbox.send(bytes(65))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(stile._core.Outbox, "unreleased", interrupted)
        outbox.flush(PATIENCE_S, until="released")
    with pytest.raises(stile.InvalidArgument, match="too long"):
        outbox.flush(PATIENCE_S)


def test_so_does_a_task_that_is_cancelled_as_it_is_woken(
    boxes: Boxes, monkeypatch: pytest.MonkeyPatch
) -> None:
    real = stile._core.Outbox.await_releases

    async def cancelled() -> None:
        def cancelling(*arguments: object) -> bool:
            if has_ended := real(*arguments):
                flush.cancel()
            return has_ended

        flush = asyncio.create_task(boxes[0].flush_async(until="released"))
        with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
            patch.setattr(stile._core.Outbox, "await_releases", cancelling)
            await flush

    lose_a_block(boxes)
    asyncio.run(cancelled())
    expect_the_lost_block(boxes[0])


def test_a_flush_has_the_buffer_of_a_block_whose_send_has_not_returned(
    boxes: Boxes, monkeypatch: pytest.MonkeyPatch
) -> None:
    outbox, inbox = boxes
    real, named = stile._core.Outbox.send, []

    def send_then_flush(*arguments: object) -> None:
        real(*arguments)
        with pytest.raises(stile.Error) as raised:
            outbox.flush(PATIENCE_S, until="released")
        named.extend(raised.value.unreleased)

    inbox.close()
    monkeypatch.setattr(stile._core.Outbox, "send", send_then_flush)
    outbox.send(b"lost", 1)
    assert named == [(1, b"lost")]


def test_kept_buffers_do_not_pile_up_with_no_flush(boxes: Boxes) -> None:
    outbox, inbox = boxes
    kept = []
    for _ in range(3000):
        outbox.send(array := np.zeros(8)).wait(PATIENCE_S)
        kept.append(weakref.ref(array))
        inbox.receive(PATIENCE_S).release()
    assert sum(each() is not None for each in kept) < 700


def test_a_block_that_failed_is_named_and_raised_once(boxes: Boxes) -> None:
    outbox, _ = boxes
    outbox.send(bytes(65), 1)
    with pytest.raises(stile.InvalidArgument) as raised:
        outbox.flush(PATIENCE_S, until="released")
    assert raised.value.unreleased == [stile.UnreleasedBlock(1, bytes(65))]
    outbox.flush()
    with pytest.raises(stile.InvalidArgument, match="until must be"):
        outbox.flush(until="taken")  # type: ignore[arg-type]


DIES = """
import os, sys, stile
inbox = stile.Inbox.attach(sys.argv[1])
inbox.receive().release()
block = inbox.receive()
os._exit(0)
"""


def test_a_program_that_dies_with_a_block_has_not_released_it(tmp_path: Path) -> None:
    agent = Agent(tmp_path)
    agent.start()
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
            for number in range(2):
                outbox.send(b"block", number)
            subprocess.run([sys.executable, "-c", DIES, agent.socket], timeout=PATIENCE_S)
            with pytest.raises(stile.Closed) as raised:
                outbox.flush(PATIENCE_S, until="released")
            assert raised.value.unreleased == [(1, None)]
    finally:
        agent.end(signal.SIGKILL)


@pytest.mark.parametrize(
    "end, is_released",
    [
        ("raise MemoryError", False),
        ("with block: raise KeyboardInterrupt", False),
        ("with block: sys.exit()", False),
        ("block.release(); raise MemoryError", True),
        ("with block: raise ValueError", True),
        ("pass", True),
        pytest.param(
            "[(block, block := None), sys.exit(1)]",
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="journal/bugs/crashed-receiver-releases-its-blocks.md"
            ),
        ),
    ],
)
def test_nor_has_one_that_an_exception_ends(end: str, is_released: bool, tmp_path: Path) -> None:
    (agent := Agent(tmp_path)).start()
    source = f"import stile, sys; block = stile.Inbox.attach(sys.argv[1]).receive()\n{end}"
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
            outbox.send(b"block", 7)
            program = [sys.executable, "-c", source, agent.socket]
            subprocess.run(program, capture_output=True, timeout=PATIENCE_S)
            failure = pytest.raises(stile.Closed, match="ids 7")
            with contextlib.nullcontext() if is_released else failure:
                outbox.flush(PATIENCE_S, until="released")
    finally:
        agent.end(signal.SIGKILL)


def test_nor_has_a_forked_childs_daemon_thread_when_the_child_returns(tmp_path: Path) -> None:
    source = """if True:
        import multiprocessing, stile, sys, threading
        def job():
            node, has_one = stile.Node(), threading.Semaphore(0)
            def work():
                with stile.Inbox.attach(sys.argv[1]).receive():
                    has_one.release()
                    while True:
                        node.snapshot()
            for _ in range(8):
                threading.Thread(target=work, daemon=True).start()
                has_one.acquire()
        multiprocessing.get_context("fork").Process(target=job).start()
    """
    (agent := Agent(tmp_path)).start()
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
            for _ in range(8):
                outbox.send(b"block")
            subprocess.run([sys.executable, "-c", source, agent.socket], timeout=PATIENCE_S)
            with pytest.raises(stile.Closed, match="8 blocks"):
                outbox.flush(PATIENCE_S, until="released")
    finally:
        agent.end(signal.SIGKILL)


def test_no_handler_of_signals_runs_as_a_with_block_is_entered(boxes: Boxes) -> None:
    outbox, inbox = boxes
    outbox.send(b"block")
    block, calls = inbox.receive(PATIENCE_S), []
    sys.setprofile(lambda frame, event, _: event == "call" and calls.append(frame.f_code.co_name))
    with block as entered:
        sys.setprofile(None)
    assert entered is block and calls == []


def test_a_burst_of_interrupts_keeps_no_slot_of_a_paused_agent(tmp_path: Path) -> None:
    (agent := Agent(tmp_path, slots=1024)).start()
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
            for _ in range(1024):
                outbox.send(b"block")
        with stile.Inbox.attach(agent.socket) as inbox:
            blocks = [inbox.receive(PATIENCE_S) for _ in range(1024)]
            agent.pause()
            for block in blocks:
                with contextlib.suppress(KeyboardInterrupt), block:
                    raise KeyboardInterrupt
            agent.process.send_signal(signal.SIGCONT)
            eventually(lambda: inbox.status().taken == 0)
    finally:
        agent.end(signal.SIGKILL)


@pytest.mark.parametrize("is_attached", [False, True])
def test_nor_has_one_that_was_interrupted_before_it_was_given_it(
    is_attached: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupted(_: object) -> None:
        raise KeyboardInterrupt

    with contextlib.ExitStack() as stack:
        node = stack.enter_context(stile.Node())
        if is_attached:
            (agent := Agent(tmp_path)).start()
            stack.callback(agent.end, signal.SIGKILL)
            inbox, address = stile.Inbox.attach(agent.socket), agent.address
        else:
            inbox, address = stile.Inbox(node, 8, 64), node.address
        outbox = stack.enter_context(stile.Outbox(node, address))
        outbox.send(b"unseen", 7).wait(PATIENCE_S)
        monkeypatch.setattr(stile._core.Block, "label", interrupted)
        with pytest.raises(KeyboardInterrupt):
            inbox.receive(PATIENCE_S)
        inbox.close()
        del inbox
        with pytest.raises(stile.Closed, match="ids 7"):
            outbox.flush(PATIENCE_S, until="released")


def test_under_lane_faults_the_unreleased_blocks_are_named_exactly() -> None:
    count, used, held = 6000, 5950, []

    def use() -> None:
        for _ in range(used):
            block = inbox.receive(PATIENCE_S)
            if block.id % 500 == 0:
                held.append(block)
            else:
                block.release()
            if block.id % 200 == 0:
                sender.inject(stile.Fault.KILL, lane=block.id // 200 % 3, seconds=0.01)

    with stile.Node() as sender, stile.Node() as receiver, stile.Inbox(receiver, 128, 64) as inbox:
        outbox = stile.Outbox(sender, receiver.address, deadline=PATIENCE_S)
        thread = threading.Thread(target=use)
        thread.start()
        for number in range(count):
            outbox.send(b"block", number)
        outbox.flush(PATIENCE_S)
        thread.join()
        inbox.close()
        with pytest.raises(stile.Timeout) as raised:
            outbox.flush(3, until="released")
        named = [block.id for block in raised.value.unreleased]
        assert named == [*range(0, used, 500), *range(used, count)]
