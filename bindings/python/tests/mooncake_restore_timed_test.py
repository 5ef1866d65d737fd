"""A process loses its name unawares, or a backup of etcd leads to it after it has."""

import base64
import contextlib
import http.client
import json
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import stile
from engines import PAGE, SHORT_LEASE_S, Brief, BriefNear, BriefSuccessor, Far, Near, Patient, Relay
from support import PATIENCE_S, eventually, private_host


def standing_of(node, name, etcd):
    """Gives a call that asks whoever has the name now for the time of its last renewal."""
    with contextlib.closing(http.client.HTTPConnection(etcd)) as connection:
        key = base64.b64encode(f"/stile/{name} claim".encode()).decode()
        connection.request("POST", "/v3/kv/range", json.dumps({"key": key}))
        claim = base64.b64decode(json.load(connection.getresponse())["kvs"][0]["value"]).split()
    holder, answer = node.connect(claim[6].decode()), bytearray(8)

    def ask():
        holder.get(answer, stile.RemoteAddress(int(claim[2]), 0)).wait(PATIENCE_S)
        return answer

    return ask


class Way(Relay):
    """It outlasts a restart of the server, and hangs up when that does."""

    def __init__(self, server):
        self.has_answered = threading.Event()
        super().__init__(server)

    def _carry(self, data, sink):
        super()._carry(data, sink)
        if b'"kvs"' in data:
            self.has_answered.set()

    def _accept(self):
        while self._sockets[0].fileno() >= 0:
            super()._accept()
            time.sleep(0.01)

    def _pass(self, source, sink):
        super()._pass(source, sink)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Scene:
    """Each peer has its own way to etcd, so that the test says who is heard there first."""

    def __init__(self, spawn, server, ways):
        self.server, self.name = server, private_host()
        relays = (ways.enter_context(Way(server.address)) for _ in range(3))
        self.our_way, self.old_way, self.new_way = relays
        self.near = BriefNear("127.0.0.1", self.our_way.address)
        self.registry, self._spawn = stile.Registry([server.address]), spawn
        self.old = self._start(self.old_way, Brief)
        self._backup = server.back_up()

    def _start(self, way, kind):
        far = Far(self._spawn, self.name, way.address, kind=kind).register()
        far.process.publish_pool()
        self.host_port, far.name = far.name, self.name
        return far

    def replace(self, old_learns):
        if old_learns:
            watcher = BriefNear(private_host(), self.server.address)
            assert watcher.engine.send_probe(self.name) == 0
            ask = standing_of(watcher.node, self.name, self.server.address)
        self.old.process.freeze()
        self.old_way.refuse()
        self.new = self._start(self.new_way, BriefSuccessor)
        self.old.process.thaw()
        if old_learns:
            self.old_way.refuse(False)
            eventually(lambda: not any(ask()))
            self.old_way.refuse()

    def restore(self, folder=None):
        self.new_way.refuse()
        self.server.stop()
        time.sleep(2)  # Two renewals, so that no holder is sure.
        self.server.restore(folder or self._backup)

    def put_by_handle(self):
        """As a program does that uses names without the Mooncake engine."""
        with stile.Node() as node, self.registry.connect(node, self.name) as endpoint:
            pool = stile.RegionHandle.parse(node.lookup(endpoint.peer, "pool"))
            endpoint.put(self.near.read(0, PAGE), pool.at(0)).wait()

    def let_the_successor_take_its_name_back(self):
        self.new_way.refuse(False)
        eventually(lambda: any(self.host_port in it.lanes for it in self.registry.list().values()))


@pytest.fixture
def scene(spawn, etcd_server):
    with contextlib.ExitStack() as ways:
        yield Scene(spawn, etcd_server, ways)


@pytest.mark.parametrize("old_is", ["new to the sender", "known"])
def test_a_process_that_knows_that_it_has_lost_its_name_gets_nothing(scene, old_is):
    if old_is == "known":
        assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=True)
    scene.restore()
    assert scene.near.write(scene.old) == -1
    assert scene.near.engine.get_first_buffer_address(scene.name) == 0
    assert scene.old.read(0, PAGE) == bytes(PAGE)


@pytest.mark.parametrize("old_is", ["new to the sender", "known"])
def test_nor_one_that_does_not_know_while_its_successor_is_cut_off_from_etcd(scene, old_is):
    if old_is == "known":
        assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=False)
    scene.restore()
    with pytest.raises(stile.TryAgain):
        scene.put_by_handle()
    assert scene.near.write(scene.old) == -1
    scene.let_the_successor_take_its_name_back()
    assert scene.near.engine.send_probe(scene.name) == scene.near.write(scene.new) == 0
    assert scene.new.read(0, PAGE) == scene.near.read(0, PAGE)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


def test_nor_is_it_taken_for_a_restart_of_its_living_successor(scene):
    scene.replace(old_learns=True)
    assert scene.near.write(scene.new, PAGE) == 0
    scene.restore()
    scene.near.write(scene.new)  # Etcd says that another has the name, so it may fail.
    scene.let_the_successor_take_its_name_back()
    assert scene.near.write(scene.new) == 0
    assert scene.new.read(0, PAGE) == scene.near.read(0, PAGE)


def write_as_the_successor_finds_etcd_back(scene, far):
    with ThreadPoolExecutor(1) as thread:
        code = thread.submit(scene.near.write, far)
        time.sleep(0.2)  # So the sender is the first to ask.
        scene.let_the_successor_take_its_name_back()
    return code.result()


@pytest.mark.parametrize("old_is", ["new to the sender", "known"])
def test_one_that_does_not_know_gets_nothing_before_the_successors_renewal(scene, old_is):
    if old_is == "known":
        assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=False)
    scene.restore()
    write_as_the_successor_finds_etcd_back(scene, scene.old)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


@pytest.mark.parametrize("etcd_is", ["restored", "emptied"])
def test_nor_if_it_is_the_first_to_renew(scene, tmp_path, etcd_is):
    assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=False)
    scene.restore(tmp_path / "empty" if etcd_is == "emptied" else None)
    scene.old_way.has_answered.clear()
    scene.old_way.refuse(False)
    eventually(lambda: scene.old_way.has_answered.is_set() and scene.name in scene.registry.list())
    write_as_the_successor_finds_etcd_back(scene, scene.old)
    time.sleep(SHORT_LEASE_S)  # Both go on renewing.
    scene.put_by_handle()
    assert scene.near.engine.send_probe(scene.name) == scene.near.write(scene.new, PAGE) == 0
    assert scene.new.read(0, 2 * PAGE) == scene.near.read(0, 2 * PAGE)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


def test_nor_is_that_one_taken_for_a_restart(scene):
    scene.replace(old_learns=False)
    assert scene.near.write(scene.new, PAGE) == 0
    scene.restore()
    assert write_as_the_successor_finds_etcd_back(scene, scene.new) == 0
    assert scene.near.write(scene.new) == 0


def test_a_peer_and_its_sender_that_are_both_cut_off_from_etcd_stop_before_a_successor_starts(
    scene,
):
    assert scene.near.write(scene.old, PAGE) == 0
    scene.our_way.refuse()
    scene.replace(old_learns=False)
    assert scene.near.write(scene.old) == -1
    scene.our_way.refuse(False)
    assert scene.near.write(scene.old) == -1
    assert scene.old.read(0, PAGE) == scene.new.read(0, PAGE) == bytes(PAGE)
    assert scene.near.engine.send_probe(scene.name) == scene.near.write(scene.new) == 0
    assert scene.new.read(0, PAGE) == scene.near.read(0, PAGE)


def test_a_replaced_engine_gets_no_write_after_two_restores(spawn, etcd_server, tmp_path):
    etcd, name = etcd_server.address, private_host()
    with Relay(etcd) as old_way, Relay(etcd) as new_way, ThreadPoolExecutor() as threads:
        near = Near("127.0.0.1", old_way.address)
        old = Far(spawn, name, old_way.address).register()
        old.name = name
        with_the_old_claim = etcd_server.back_up()
        eventually(lambda: near.write(old) == 0)

        def holder():
            return stile.Registry([f"http://{etcd}"]).list().get(name)

        old_holder = holder()
        assert old_holder
        old.process.freeze()
        successor = threads.submit(Far, spawn, name, new_way.address, kind=Patient)
        eventually(lambda: holder() not in (None, old_holder))
        new_holder = holder()
        time.sleep(1)  # Until the successor has begun to wait.
        old_way.refuse()
        new_way.refuse()
        etcd_server.stop()
        with_the_new_claim = shutil.copytree(tmp_path / "etcd", tmp_path / "later")
        etcd_server.start(with_the_old_claim)
        old_way.refuse(False)
        old.process.thaw()
        old.process.ignore(new_holder.text)  # Or its notices would do the wait's job.
        for _ in range(20):
            near.write(old)
            time.sleep(0.2)
        old_way.refuse()
        etcd_server.restore(with_the_new_claim)
        new_way.refuse(False)
        assert successor.result()
        assert near.write(old, PAGE) == -1
        assert old.read(PAGE, PAGE) == bytes(PAGE)
