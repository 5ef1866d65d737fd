"""An exit waits for held work while its receiver takes what others have sent."""

import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import stile
from support import PATIENCE_S, eventually

# Its clock moves only when the test says so, so a busy machine makes no standstill.
SENDER = """
import os, stile, sys, time, types
peer, clock = sys.argv[1:]
stile._work.time = types.SimpleNamespace(monotonic=lambda: os.path.getsize(clock), sleep=time.sleep)
node = stile.Node()
"""
WORK = {
    "block": "kept = stile.Outbox(node, peer, deadline=600).send(b'last')",
    "notify": "kept = node.connect(peer); [kept.notify(bytes(4096)) for _ in range(2100)]",
    "push": "kept = [node.push(peer, [], notify=bytes(4096), deadline=600) for _ in range(2100)]",
}
OTHERS = 60


class Scene:
    """A receiver that is full, and a process that is exiting with work for it."""

    sender: subprocess.Popen[str]

    def __init__(self, node: stile.Node, clock: Path):
        self.node, self.clock = node, clock
        self.inbox = stile.Inbox(node, slots=1, block_bytes=8)
        self.other = node.connect(node.address)
        self.blocks: list[stile.Delivery] = []
        for _ in range(OTHERS):
            self.add_block()
            self.add_notification()
        eventually(lambda: self.inbox.status().held_senders >= OTHERS - 1)

    def start(self, work: str) -> None:
        self.clock.touch()
        source = f"{SENDER}{WORK[work]}\nprint(flush=True)"
        with self.clock.with_name("log").open("w") as log:
            command = [sys.executable, "-c", source, str(self.node.address), str(self.clock)]
            self.sender = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        with self.sender.stdout as output:
            output.readline()
        eventually(lambda: work == "block" or self.node.snapshot().notifications > 2000)

    def add_block(self) -> None:
        self.blocks.append(stile.Outbox(self.node, self.node.address, deadline=600).send(b"other"))

    def add_notification(self) -> None:
        self.other.notify(b"other").wait(PATIENCE_S)

    def replace_block(self) -> None:
        self.add_block()
        self.inbox.receive(PATIENCE_S).release()

    def replace_notification(self) -> None:
        self.add_notification()
        self.node.notifications.receive(PATIENCE_S)

    def let_pass(self, seconds: int, each_second: Callable[[], None]) -> None:
        for _ in range(seconds):
            each_second()
            self.jump(1)

    def jump(self, seconds: int) -> None:
        with self.clock.open("ab") as clock:
            clock.write(bytes(seconds))
        time.sleep(0.1)

    def log(self) -> str:
        return self.clock.with_name("log").read_text()

    def expect_all_to_arrive(self) -> None:
        def has_ended() -> bool:
            self.inbox.poll()
            self.node.notifications.poll()
            return self.sender.poll() is not None

        eventually(has_ended)
        assert (self.sender.returncode, self.log()) == (0, "")


@pytest.fixture
def scene(tmp_path: Path) -> Iterator[Scene]:
    made = Scene(stile.Node(), tmp_path / "clock")
    yield made
    made.sender.kill()
    made.sender.wait()
    for block in made.blocks:
        block.cancel()
    made.node.close()


@pytest.mark.parametrize("work", WORK)
def test_an_exit_waits_behind_others_at_a_receiver_that_moves(scene: Scene, work: str) -> None:
    scene.start(work)
    scene.let_pass(50, scene.replace_block if work == "block" else scene.replace_notification)
    scene.expect_all_to_arrive()


@pytest.mark.parametrize("work", WORK)
def test_an_exit_ends_if_its_receiver_takes_only_another_kind(scene: Scene, work: str) -> None:
    def has_ended() -> bool:
        scene.let_pass(1, scene.replace_notification if work == "block" else scene.replace_block)
        return scene.sender.poll() is not None

    scene.start(work)
    eventually(has_ended)
    assert "so it cancels" in scene.log()


def test_a_pause_of_an_exiting_process_is_no_standstill(scene: Scene) -> None:
    scene.start("block")
    for _ in range(10):
        scene.jump(100)
    scene.expect_all_to_arrive()
