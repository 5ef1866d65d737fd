"""Etcd is restored from a backup in which a name leads to a process that has since lost it."""

import base64
import contextlib
import http.client
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import stile
from engines import PAGE, Far, Near, Relay
from stile.mooncake import _search
from stile.mooncake._clock import now
from stile.mooncake._etcd import Contact
from stile.mooncake._peer import Peer
from support import eventually, private_host


class Misled(Exception):
    """A write has landed in the process that had lost the name."""


class Way(Relay):
    """It outlasts a restart of the server, and hangs up when that does."""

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
        self.near = Near("127.0.0.1", self.our_way.address)
        self._spawn = spawn
        self.old = self._start(self.old_way)
        self._backup = server.back_up()

    def _start(self, way):
        far = Far(self._spawn, self.name, way.address).register()
        self.host_port, far.name = far.name, self.name
        return far

    def replace(self, old_learns):
        old_at = self.host_port
        self.old.process.freeze()
        self.old_way.refuse()
        self.new = self._start(self.new_way)
        self.old.process.thaw()
        if old_learns:
            self.old_way.refuse(False)
            watcher = Near()  # It goes by port, so it is served whoever has the name.
            assert watcher.engine.send_probe(old_at) == 0
            process = watcher.engine._running().peer(old_at)._process
            eventually(lambda: process.hear(process.ask_edition()).ousted)
            assert watcher.engine.send_probe(old_at) == 0
            self.old_way.refuse()

    def restore(self):
        self.new_way.refuse()
        self.server.stop()
        time.sleep(2)  # No name is safe any more.
        self.server.restore(self._backup)

    def revision(self):
        key = base64.b64encode(f"/stile/{self.name}".encode()).decode()
        with contextlib.closing(http.client.HTTPConnection(self.server.address)) as by_hand:
            by_hand.request("POST", "/v3/kv/range", json.dumps({"key": key}))
            return json.load(by_hand.getresponse())["kvs"][0]["mod_revision"]

    def let_the_successor_take_its_name_back(self):
        self.new_way.refuse(False)
        registry = stile.Registry([self.server.address])
        eventually(lambda: any(self.host_port in it.lanes for it in registry.list().values()))


@pytest.fixture
def scene(spawn, etcd_server):
    with contextlib.ExitStack() as ways:
        yield Scene(spawn, etcd_server, ways)


@pytest.fixture(params=["this release", "the last"])
def release(request, monkeypatch):
    """A node of the last release says only in its table that it has lost its name."""

    def contact(node, engine, registry, name):
        return engine.contact_at(node._core, registry.find(name).text)

    if request.param == "the last":
        monkeypatch.setattr(_search, "_contact_named", contact)


@pytest.mark.parametrize("old_is", ["new to the sender", "known"])
def test_a_process_that_knows_that_it_has_lost_its_name_gets_nothing(scene, release, old_is):
    if old_is == "known":
        assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=True)
    scene.restore()
    assert scene.near.write(scene.old) == -1
    assert scene.near.engine.get_first_buffer_address(scene.name) == 0
    assert scene.old.read(0, PAGE) == bytes(PAGE)


@pytest.mark.xfail(strict=True, raises=Misled, reason="only the successor knows of its claim")
def test_nor_one_that_does_not_know_while_its_successor_is_cut_off_from_etcd(scene):
    scene.replace(old_learns=False)
    scene.restore()
    scene.near.write(scene.old)
    if scene.old.read(0, PAGE) != bytes(PAGE):
        raise Misled


def test_nor_is_it_taken_for_a_restart_of_its_living_successor(scene, release):
    scene.replace(old_learns=True)
    assert scene.near.write(scene.new, PAGE) == 0
    scene.restore()
    scene.near.write(scene.new)  # It fails, since etcd says that another has the name.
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
    time.sleep(2)  # As long as the successor takes to start, outside these tests.
    scene.restore()
    write_as_the_successor_finds_etcd_back(scene, scene.old)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


@pytest.mark.parametrize("old_is", ["new to the sender", "known"])
def test_nor_if_the_sender_has_missed_the_outage(scene, monkeypatch, old_is):
    if old_is == "known":
        assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=False)
    time.sleep(2)
    scene.restore()
    monkeypatch.setattr(Peer, "_contact", lambda _: Contact(now(), now(), False, True))
    write_as_the_successor_finds_etcd_back(scene, scene.old)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


def test_nor_if_it_is_the_first_to_renew(scene):
    assert scene.near.write(scene.old, PAGE) == 0
    scene.replace(old_learns=False)
    time.sleep(2)
    scene.our_way.refuse()
    scene.restore()
    restored = scene.revision()
    scene.old_way.refuse(False)
    eventually(lambda: scene.revision() != restored)
    time.sleep(0.1)  # It has looked at what it wrote.
    scene.our_way.refuse(False)
    write_as_the_successor_finds_etcd_back(scene, scene.old)
    assert scene.old.read(0, PAGE) == bytes(PAGE)


def test_nor_is_that_one_taken_for_a_restart(scene):
    scene.replace(old_learns=False)
    assert scene.near.write(scene.new, PAGE) == 0
    scene.restore()
    assert write_as_the_successor_finds_etcd_back(scene, scene.new) == 0
    assert scene.near.write(scene.new) == 0
