"""What becomes of confirmed blocks while real agents are stopped, killed and paused."""

import collections
import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
import stile
from support import PATIENCE_S, Interrupt, StillOpen, eventually

# It notes each block before it releases it, and ends with its input.
PROGRAM = """
import os, select, sys, time, stile
while not select.select([0], [], [], 0)[0]:
    try:
        with stile.Inbox.attach(sys.argv[1]) as inbox:
            while True:
                with inbox.receive(0.1) as block:
                    whole = block.data == block.id.to_bytes(8, "little") * (1 + block.id % 500)
                    os.write(1, b"%d %d\\n" % (block.id, whole))
    except stile.Error:
        time.sleep(0.01)
"""
SENDERS, PROGRAMS = 3, 2


class Agent:
    def __init__(self, folder: Path, block_bytes: int = 4096, slots: int = 32):
        self.socket = folder / "inbox"
        self._command = [Path(stile.__file__).parents[2] / "stile", "agent"]
        self._command += ["--inbox", self.socket, "--inbox-slots", str(slots)]
        self._command += ["--inbox-block-size", str(block_bytes), "--log-level", "off"]
        self._command += ["--region-file", folder / "region", "--region-size", "4096"]
        self._command += ["--control-socket", folder / "control"]

    def start(self, killed_after_s: float | None = None) -> None:
        self.process = subprocess.Popen(self._command, stdout=subprocess.PIPE, text=True)
        if killed_after_s is not None:
            time.sleep(killed_after_s)
            return self.end(signal.SIGKILL)
        self.address = self.process.stdout.readline().strip().removeprefix("address=")
        assert self.address, "the agent did not start"

    def recover_by(self, choice: str) -> None:
        self._command += ["--inbox-recovery", choice]

    def refusal(self) -> str:
        """Why it does not start. It must leave the slots' file as it was."""
        before = os.stat(f"{self.socket}.slots").st_ino
        done = subprocess.run(self._command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert (done.returncode, os.stat(f"{self.socket}.slots").st_ino) == (1, before)
        return done.stderr

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)

    def end(self, how: signal.Signals) -> None:
        self.process.send_signal(how)
        self.process.communicate(timeout=PATIENCE_S)


@pytest.fixture
def agent(tmp_path: Path) -> Iterator[Agent]:
    started = Agent(tmp_path)
    started.start()
    yield started
    if started.process.returncode is None:
        started.end(signal.SIGKILL)


def send_until(stop: threading.Event, agent: Agent, sender: int, confirmed: list[int]) -> None:
    number = sender << 32
    with stile.Node() as node:
        while not stop.is_set():
            address = agent.address
            with contextlib.closing(stile.Outbox(node, address)) as outbox:
                while address == agent.address and not stop.is_set():
                    ids = range(number, number := number + 20)
                    sent = [outbox.send(n.to_bytes(8, "little") * (1 + n % 500), n) for n in ids]
                    for each, delivery in zip(ids, sent):
                        with contextlib.suppress(stile.Error):
                            delivery.wait()
                            confirmed.append(each)


def deal_faults(agent: Agent, programs: list[subprocess.Popen], confirmed: list[int]) -> None:
    choice = random.Random(1)
    for fault in ["stop", "kill", "pause", "kill paused", "kill at start", "long pause"] * 2:
        enough, give_up_at = len(confirmed) + 200, time.monotonic() + PATIENCE_S
        while len(confirmed) < enough:
            assert time.monotonic() < give_up_at, f"no progress before '{fault}'"
            time.sleep(0.01)
        for program in programs:  # So that confirmed blocks are waiting.
            program.send_signal(signal.SIGSTOP)
        time.sleep(choice.uniform(0, 0.02))
        if "pause" in fault:
            agent.pause()
        for program in programs if choice.random() < 0.5 else ():
            program.send_signal(signal.SIGCONT)
        if fault.endswith("pause"):
            time.sleep(2.5 if fault == "long pause" else 0.4)
            agent.process.send_signal(signal.SIGCONT)
        else:
            agent.end(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            for _ in range(5 if fault == "kill at start" else 0):
                agent.start(killed_after_s=choice.uniform(0, 0.03))
            agent.start()
        for program in programs:
            program.send_signal(signal.SIGCONT)


def test_every_confirmed_block_is_received_once_whole_and_in_order(
    agent: Agent, tmp_path: Path
) -> None:
    stop, confirmed = threading.Event(), []
    records = [tmp_path / f"record{number}" for number in range(PROGRAMS)]
    with contextlib.ExitStack() as stack:
        command, programs = [sys.executable, "-c", PROGRAM, agent.socket], []
        for record in records:
            with record.open("w") as output:
                programs.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output))
            stack.enter_context(programs[-1])
            stack.callback(programs[-1].send_signal, signal.SIGCONT)
        for sender in range(SENDERS):
            thread = threading.Thread(target=send_until, args=(stop, agent, sender, confirmed))
            thread.start()
            stack.callback(thread.join, PATIENCE_S)
        stack.callback(stop.set)
        deal_faults(agent, programs, confirmed)

    seen = [[line.split() for line in record.read_text().splitlines()] for record in records]
    with stile.Inbox.attach(agent.socket) as inbox:
        seen.append([])
        while inbox.status().ready:
            with inbox.receive(PATIENCE_S) as block:
                seen[-1].append((block.id, "1"))
    assert all(whole == "1" for blocks in seen for _, whole in blocks)
    orders = [[int(number) for number, _ in blocks] for blocks in seen]
    counts = collections.Counter(number for order in orders for number in order)
    assert [number for number in confirmed if number not in counts] == []
    assert max(counts.values()) == 1
    for order in orders:
        for sender in range(SENDERS):
            its = [number for number in order if number >> 32 == sender]
            assert its == sorted(its)


def test_an_interrupt_while_the_agent_is_asked_takes_no_block(agent: Agent) -> None:
    def interrupt(*_: object) -> None:
        raise Interrupt

    def resume() -> None:
        time.sleep(0.05)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        time.sleep(0.05)
        agent.process.send_signal(signal.SIGCONT)

    with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
        outbox.send(b"block", 7)
    old, thread = signal.signal(signal.SIGUSR1, interrupt), threading.Thread(target=resume)
    with stile.Inbox.attach(agent.socket) as first, stile.Inbox.attach(agent.socket) as second:
        agent.pause()
        with pytest.raises(Interrupt):
            thread.start()
            first.receive(PATIENCE_S)
        thread.join()
        signal.signal(signal.SIGUSR1, old)
        assert second.receive(PATIENCE_S).id == 7


BOOT_ID = "/proc/sys/kernel/random/boot_id"
BOOT_ID_AT, BOOT_TIME_AT, BOOT_STAMP_AT = 4096 + 32, 4096 + 80, 4096 + 88  # In the slots' file.


# Not strict, since a piece that is sent again can mend the damage.
@pytest.mark.xfail(raises=StillOpen, reason="journal/bugs/damage-under-an-arriving-block.md")
def test_damage_under_a_block_that_is_arriving_is_seen(tmp_path: Path) -> None:
    agent, sent = Agent(tmp_path, block_bytes=1 << 20), b"\xa5" * (1 << 20)
    agent.start()
    slots = Path(f"{agent.socket}.slots")
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address, deadline=600) as outbox:
            outbox.send(b"first").wait(PATIENCE_S)
            node.inject(stile.Fault.STALL, direction=stile.Direction.SENT, after_bytes=128 << 10)
            delivery = outbox.send(sent)
            eventually(lambda: sent[:64] in slots.read_bytes())
            with open(slots, "r+b") as file:
                os.pwrite(file.fileno(), bytes(8), slots.read_bytes().index(sent[:64]))
            node.clear_faults()
            delivery.wait(PATIENCE_S)
        with stile.Inbox.attach(agent.socket) as inbox, contextlib.suppress(stile.InvalidArgument):
            inbox.receive(PATIENCE_S).release()
            with inbox.receive(PATIENCE_S) as block:
                if block.data != sent:
                    raise StillOpen
    finally:
        agent.end(signal.SIGKILL)


def enter_a_new_container(folder: Path) -> None:
    """One with a boot id of its own. The test must have its own mount namespace."""
    made_up = folder / str(uuid.uuid4())
    made_up.write_text(f"{made_up.name}\n")
    subprocess.run(["mount", "--bind", made_up, BOOT_ID], check=True)


def killed_with_three_blocks(folder: Path) -> Agent:
    agent = Agent(folder)
    agent.start()
    try:
        with stile.Node() as node, stile.Outbox(node, agent.address) as outbox:
            for number in range(3):
                outbox.send(b"block", number).wait()
    finally:
        agent.end(signal.SIGKILL)
    return agent


def inherited_by(agent: Agent) -> list[int]:
    ids = []
    agent.start()
    try:
        with stile.Inbox.attach(agent.socket) as inbox:
            while inbox.status().ready:
                with inbox.receive(PATIENCE_S) as block:
                    assert block.data == b"block"
                    ids.append(block.id)
    finally:
        agent.end(signal.SIGKILL)
    return ids


def change_a_word(agent: Agent, offset: int, by: int) -> None:
    with open(f"{agent.socket}.slots", "r+b") as file:
        word = int.from_bytes(os.pread(file.fileno(), 8, offset), sys.byteorder)
        os.pwrite(file.fileno(), (word + by).to_bytes(8, sys.byteorder), offset)


@pytest.fixture
def disk(tmp_path: Path) -> Path:
    if subprocess.check_output(["stat", "-fc%T", tmp_path]).strip() in (b"tmpfs", b"ramfs"):
        pytest.skip("this needs a temporary directory on a disk")
    return tmp_path


def test_blocks_on_tmpfs_outlive_a_container_whatever_the_clock_has_done(
    isolated: bool, tmp_path: Path
) -> None:
    if not isolated:
        return
    subprocess.run(["mount", "-t", "tmpfs", "volume", tmp_path], check=True)
    agent = killed_with_three_blocks(tmp_path)
    change_a_word(agent, BOOT_TIME_AT, 10**9)
    enter_a_new_container(tmp_path)
    assert inherited_by(agent) == [0, 1, 2]


def test_blocks_on_a_disk_outlive_a_container(isolated: bool, disk: Path) -> None:
    if not isolated:
        return
    enter_a_new_container(disk)
    agent = killed_with_three_blocks(disk)
    enter_a_new_container(disk)
    assert inherited_by(agent) == [0, 1, 2]


def kernels_stamp() -> int:
    """Zero if the kernel did not know the date as it started."""
    with open(os.eventfd(0), "rb") as file:
        stamp = os.fstat(file.fileno()).st_atime_ns
    start = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return stamp if abs(stamp / 1e9 - start) < 365 * 86400 else 0


@pytest.mark.parametrize("first_is_contained", [True, False])
def test_and_a_step_of_the_clock_or_a_move_into_a_container(
    isolated: bool, disk: Path, first_is_contained: bool
) -> None:
    if not isolated:
        return
    if first_is_contained:
        enter_a_new_container(disk)
    agent = killed_with_three_blocks(disk)
    if first_is_contained:
        change_a_word(agent, BOOT_TIME_AT, 10**9)
    enter_a_new_container(disk)
    if not kernels_stamp():
        assert "may have crashed" in agent.refusal()
        agent.recover_by("salvage")
    assert inherited_by(agent) == [0, 1, 2]


def test_a_file_with_no_stamp_outlives_a_container_too(isolated: bool, disk: Path) -> None:
    if not isolated:
        return
    enter_a_new_container(disk)
    agent = killed_with_three_blocks(disk)
    change_a_word(agent, BOOT_STAMP_AT, -kernels_stamp())
    enter_a_new_container(disk)
    assert inherited_by(agent) == [0, 1, 2]


def test_but_not_a_crash_of_the_machine_which_may_have_torn_them(disk: Path) -> None:
    agent = killed_with_three_blocks(disk)
    change_a_word(agent, BOOT_ID_AT, 1)
    assert "3 waiting blocks" in agent.refusal()
    agent.recover_by("discard")
    assert inherited_by(agent) == []


def test_nor_a_crash_under_a_container(isolated: bool, disk: Path) -> None:
    if not isolated:
        return
    enter_a_new_container(disk)
    agent = killed_with_three_blocks(disk)
    change_a_word(agent, BOOT_TIME_AT, 10**9)
    change_a_word(agent, BOOT_STAMP_AT, 1)
    enter_a_new_container(disk)
    assert "may have crashed" in agent.refusal()


def test_blocks_are_not_deleted_when_a_new_container_and_a_step_look_like_a_crash(
    isolated: bool, disk: Path
) -> None:
    if not isolated:
        return
    enter_a_new_container(disk)
    agent = killed_with_three_blocks(disk)
    change_a_word(agent, BOOT_TIME_AT, 10**9)
    change_a_word(agent, BOOT_STAMP_AT, -kernels_stamp())
    enter_a_new_container(disk)
    assert "may have crashed" in agent.refusal()
    agent.recover_by("salvage")
    assert inherited_by(agent) == [0, 1, 2]
