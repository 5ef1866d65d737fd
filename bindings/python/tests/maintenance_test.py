"""An operator's jobs, by the stile command, on processes that are under load."""

import collections
import json
import runpy
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import stile
from stile import nixl
from support import MIB, PATIENCE_S, ROOT, Remote, eventually, private_host

COMMAND = str(Path(stile.__file__).parents[2] / "stile")
MEMBERS, BLOCK, DEPTH = 3, MIB // 2, 4
SLOTS = DEPTH + 1  # The last is for an endpoint's handoffs.
Spawn = Callable[..., Remote]


def command(*arguments: object) -> str:
    return subprocess.check_output([COMMAND, *map(str, arguments)], text=True, timeout=PATIENCE_S)


class Member:
    """It sends to every other without a pause, by transfers and by an endpoint, and reads back."""

    def __init__(self, rank: int, hosts: list[str], socket: Path):
        self.rank, self.hosts = rank, hosts
        self.node = stile.Node(stile.Config.on_host(f"{hosts[rank]}:7000"))
        self.memory = np.zeros((MEMBERS, SLOTS, BLOCK), np.uint8)
        self.region = self.node.register(self.memory)
        self.node.publish("slots", self.region.handle)
        self.control = stile.ControlServer(self.node, socket)
        self.outcomes: list[tuple[int, str]] = []  # Of accepted work, with its peer's rank.
        self.stopping = threading.Event()
        self.threads = [
            threading.Thread(target=self.follow, args=(peer, send))
            for peer in range(MEMBERS)
            for send in (self.transfer, self.hand_off)
            if peer != rank
        ]
        for thread in self.threads:
            thread.start()

    def follow(self, peer: int, send: Callable[..., None]) -> None:
        while not self.stopping.wait(0.01):
            try:
                address = self.node.resolve(f"{self.hosts[peer]}:7000")
                handle = stile.RegionHandle.parse(self.node.lookup(address, "slots"))
                send(peer, address, handle.at(self.rank * SLOTS * BLOCK))
            except stile.Error:
                continue  # A call has refused: settle() has the outcomes of what was accepted.

    def settle(self, peer: int, work: Any, is_right: Callable[[], Any] = lambda: True) -> None:
        try:
            work.wait()
            self.outcomes.append((peer, "ok" if is_right() else "wrong"))
        except stile.Error as error:
            self.outcomes.append((peer, repr(error)))

    def transfer(self, peer: int, address: stile.Address, at: stile.RemoteAddress) -> None:
        blocks, back = np.zeros((DEPTH, BLOCK), np.uint8), np.zeros((DEPTH, BLOCK), np.uint8)
        while not self.stopping.is_set():
            blocks += 1
            accepted = []
            try:
                for slot, block in enumerate(blocks):
                    accepted.append(self.node.push(address, [(block, at + slot * BLOCK)]))
            finally:
                for work in accepted:
                    self.settle(peer, work)
            self.settle(peer, self.node.pull(address, [(back, at)]), lambda: (back == blocks).all())

    def hand_off(self, peer: int, address: stile.Address, at: stile.RemoteAddress) -> None:
        block, slot = np.ones(BLOCK - 8, np.uint8), at + DEPTH * BLOCK
        with self.node.connect(address) as endpoint:
            while not self.stopping.is_set():
                accepted = [endpoint.put(block, slot + 8)]
                try:
                    endpoint.fence()
                    accepted.append(endpoint.add(slot, 1))
                finally:
                    for work in accepted:
                        self.settle(peer, work)

    def count(self, peer: int) -> int:
        return sum(rank == peer for rank, _ in self.outcomes)

    def stop(self) -> collections.Counter[str]:
        self.node.close()  # First, so that anything which a drain has left is cancelled.
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        return collections.Counter(outcome for _, outcome in self.outcomes)


class Cluster:
    def __init__(self, spawn: Spawn, folder: Path):
        self.spawn = spawn
        self.hosts = [private_host() for _ in range(MEMBERS)]
        self.sockets = [folder / f"{rank}.sock" for rank in range(MEMBERS)]
        self.members = [self.start(rank) for rank in range(MEMBERS)]
        self.outcomes: collections.Counter[str] = collections.Counter()
        self.await_traffic()

    def start(self, rank: int) -> Remote:
        return self.spawn(Member, rank, self.hosts, self.sockets[rank])

    def await_traffic(self) -> None:
        for rank, member in enumerate(self.members):
            for peer in set(range(MEMBERS)) - {rank}:
                goal = member.count(peer) + 50
                eventually(lambda: member.count(peer) >= goal)  # noqa: B023

    def stop(self, rank: int) -> None:
        command("drain", "-s", self.sockets[rank], "--for", f"{PATIENCE_S}s")
        assert "draining" in command("status", "-s", self.sockets[rank])
        self.outcomes += self.members[rank].stop()
        self.members[rank].kill()

    def finish(self) -> None:
        for rank in range(MEMBERS):
            self.stop(rank)
        assert set(self.outcomes) == {"ok"}, self.outcomes


def test_a_rolling_restart_fails_no_accepted_work(spawn: Spawn, tmp_path: Path) -> None:
    cluster = Cluster(spawn, tmp_path)
    for rank in range(MEMBERS):
        cluster.stop(rank)
        cluster.members[rank] = cluster.start(rank)
        cluster.await_traffic()
    cluster.finish()


def test_disabling_each_lane_in_turn_fails_no_work(spawn: Spawn, tmp_path: Path) -> None:
    cluster = Cluster(spawn, tmp_path)
    socket = cluster.sockets[0]

    def carried(lane: int) -> int:
        totals = json.loads(command("status", "--json", "-s", socket))["lanes"][lane]
        return int(totals["sent_bytes"] + totals["received_bytes"])

    for lane in range(3):
        command("lane", "disable", lane, "-s", socket)
        assert f"stile lane enable {lane}" in command("status", "-s", socket)
        cluster.await_traffic()
        before = carried(lane)
        cluster.await_traffic()
        assert carried(lane) == before
        command("lane", "enable", lane, "-s", socket)
        eventually(lambda: carried(lane) > before + MIB)  # noqa: B023
    cluster.finish()


def test_a_drained_peer_leaves_top_and_status_has_the_version(pair: Any, tmp_path: Path) -> None:
    peer = pair.target.address.lanes[0]
    with stile.ControlServer(pair.origin, socket := tmp_path / "control"):
        pair.origin.push(pair.target.address, [(b"x", pair.at(0))]).wait()
        assert f"to   {peer}" in command("top", "-n", 1, "-i", "10ms", "-s", socket)
        pair.target.drain(PATIENCE_S)
        frame = command("top", "-n", 1, "-i", "10ms", "-s", socket)
        assert f"to   {peer}" not in frame and "departed" in frame
        assert f"runs version {stile.__version__}\n" in command("ping", peer)
        assert f"version {stile.__version__}," in command("status", "-s", socket)
    with pytest.raises(stile.PeerRestarted, match="draining"):
        pair.origin.push(pair.target.address, [(b"x", pair.at(0))])


def test_a_drain_that_runs_out_of_time_says_for_what_it_waits(pair: Any) -> None:
    pair.target.inject(stile.Fault.STALL)
    transfer = pair.origin.push(pair.target.address, [(b"x", pair.at(0))], deadline=PATIENCE_S)
    with pytest.raises(stile.Timeout, match="own work"):
        pair.origin.drain(0.2)
    pair.target.clear_faults()
    pair.origin.drain(None)
    assert transfer.done()


def test_a_drain_waits_for_blocks_in_an_inbox_that_has_been_closed(
    pair: Any, tmp_path: Path
) -> None:
    drain = [COMMAND, "drain", "--for", "1s", "-s", str(socket := tmp_path / "control")]

    def waits_for(blocks: int) -> bool:
        done = subprocess.run(drain, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 1
        return f"program to take {blocks} blocks and" in done.stderr

    with stile.ControlServer(pair.target, socket), stile.Inbox(pair.target, 4, 64) as inbox:
        with stile.Outbox(pair.origin, pair.target.address) as outbox:
            for _ in range(2):
                outbox.send(b"block")
        inbox.close()
        for left in 2, 1:
            eventually(lambda: waits_for(left))  # noqa: B023
            inbox.receive(PATIENCE_S).release()
        command(*drain[1:])


@pytest.mark.parametrize("reader", ["agent", "monitor", "agent beside a monitor"])
def test_a_drain_waits_until_a_nixl_agents_notifications_are_taken(
    reader: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sender = nixl.nixl_agent("sender")
    monkeypatch.setenv("STILE_CONTROL_DIR", str(tmp_path))
    receiver, monitor = nixl.nixl_agent("receiver"), nixl.nixl_notification_monitor()
    if reader != "agent":
        receiver.add_notif_monitor(monitor, b"note" if reader == "monitor" else b"other")
    peer, taken = sender.add_remote_agent(receiver.get_agent_metadata()), []

    def has_taken(count: int) -> bool:
        if reader == "monitor":
            taken.extend(monitor.wait_any(10))
        else:
            taken.extend(receiver.get_new_notifs().get("sender", []))
        return len(taken) == count

    sender.send_notif(peer, b"note")
    eventually(lambda: has_taken(1))
    for number in range(10):
        sender.send_notif(peer, b"note %d" % number)
    (socket,) = tmp_path.iterdir()
    drain = [COMMAND, "drain", "--for", "1s", "-s", str(socket)]

    def waits_for_them() -> bool:
        done = subprocess.run(drain, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 1
        return "program to take 0 blocks and" in done.stderr

    eventually(waits_for_them)
    eventually(lambda: has_taken(11))
    command(*drain[1:])


def test_labels_stay_text_and_do_nothing_to_a_terminal(pair: Any, tmp_path: Path) -> None:
    labels = ["007", "null", '"},{\\', "\x1b[2J\r\n\x00\x7f\x9b\u202e", "é😀" * 21, "{}%s"]
    labels.append("x" * 128)
    pages = [(bytes(MIB), pair.at(0))]
    for label in labels:
        began = time.monotonic()
        transfer = pair.origin.push(pair.target.address, pages, label=label)
        transfer.wait()
        stats = transfer.stats
        assert stats.label == label and 0 < stats.moving <= stats.total < time.monotonic() - began
        assert sum(stats.lane_bytes) == MIB + stats.resent_bytes
    with stile.ControlServer(pair.origin, socket := tmp_path / "control"):
        as_json = command("transfers", "--slowest", "--json", "-s", socket)
        table = command("transfers", "--slowest", "-s", socket)
        assert len(command("transfers", "-s", socket).splitlines()) == 1  # None is running.
    listed = json.loads(as_json)
    assert sorted(each["label"] for each in listed) == sorted(labels)
    assert listed == sorted(listed, key=lambda each: -each["total_ns"])
    assert all(" " <= each <= "~" for each in (table + as_json).replace("\n", ""))
    rows = table.splitlines()[1:]
    assert sorted(json.loads(row[row.index('"') :]) for row in rows) == sorted(labels)


@pytest.mark.parametrize("label", ["x" * 129, "é" * 65, "\ud800", b"bytes", 7, None])
def test_a_label_that_is_too_long_or_is_not_text_is_refused(pair: Any, label: Any) -> None:
    with pytest.raises((stile.InvalidArgument, TypeError, UnicodeError)):
        pair.origin.pull(pair.target.address, [(bytearray(1), pair.at(0))], label=label)
    assert not pair.origin.snapshot().transfers["moving"]


def test_the_example_runs(capsys: pytest.CaptureFixture[str]) -> None:
    runpy.run_path(str(ROOT / "examples/operate.py"), run_name="__main__")
    assert capsys.readouterr().out.endswith("all 8 accepted transfers succeeded\n")
