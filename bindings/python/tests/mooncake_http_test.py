"""Names in an HTTP metadata server, which here is a stand-in for Mooncake's."""

import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, urlsplit

import pytest
from engines import PAGE, SIZE, Far, Near, Patient, Relay, Worker
from stile import ClusterKey
from stile.mooncake import TransferEngine, _batches
from support import PATIENCE_S, eventually

NAME = "127.0.0.1:17777"
KEY = f"stile/rpc_meta/{NAME}"
HTTP_LEASE_S = 3 * Worker.http_look_every_s


class Handler(BaseHTTPRequestHandler):
    server: "Server"

    def do_GET(self) -> None:  # noqa: N802
        url, server = urlsplit(self.path), self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with server.lock:
            if server.token and self.headers.get("Authorization") != f"Bearer {server.token}":
                status, answer = 401, b""
            elif server.is_failing or url.path != "/metadata":
                status, answer = 503 if server.is_failing else 404, b""
            else:
                status, answer = server.apply(self.command, parse_qs(url.query)["key"][0], body)
        with contextlib.suppress(ConnectionError):  # An engine that stops hangs up.
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    do_PUT = do_DELETE = do_GET  # noqa: N815

    def log_message(self, *_: Any) -> None:
        pass


class Server(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/metadata"
        self.lock = threading.Lock()
        self.entries: dict[str, bytes] = {}
        self.token, self.is_failing = "", False
        self.before_put: Callable[[], object] = tuple
        self.after_put: Callable[[], object] = tuple

    def apply(self, method: str, key: str, body: bytes) -> tuple[int, bytes]:
        if method == "PUT":
            self.before_put()
            is_first = self.entries.setdefault(key, body) == body
            self.after_put()
            return 200 if is_first else 400, b""
        if key not in self.entries:
            return 404, b""
        return 200, self.entries[key] if method == "GET" else self.entries.pop(key)


@pytest.fixture
def server() -> Iterator[Server]:
    with Server() as it:
        threading.Thread(target=it.serve_forever, args=[0.05], daemon=True).start()
        yield it
        it.shutdown()


@pytest.fixture
def near(server: Server, monkeypatch: pytest.MonkeyPatch) -> Near:
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", str(int(PATIENCE_S)))
    return Near("127.0.0.2", server.url)


def holder(spawn: Any, server: Server) -> Far:
    far = Far(spawn, NAME, server.url).register()
    far.name = NAME
    return far


def initialize(server_url: str) -> int:
    return TransferEngine().initialize(NAME, server_url, "tcp", "")


@pytest.mark.parametrize("name", [NAME, "localhost", "127.0.0.1:a&b=c/%20+é"])
def test_an_engine_is_reached_by_its_name_until_it_is_dropped(server, near, name, caplog) -> None:
    peer = Worker(name, server.url)
    peer.name = name
    assert peer.engine.register_memory(peer.base, SIZE) == near.write(peer) == 0
    assert peer.read(0, PAGE) == near.read(0, PAGE)
    assert json.loads(server.entries[f"stile/rpc_meta/{name}"])["address"] == peer.node.address.text
    peer.engine = None
    assert list(server.entries) == ["stile/rpc_meta/127.0.0.2"]
    assert near.engine.send_probe("nobody") == -1 and "knows no engine" in caplog.text


def test_the_scheme_may_be_given_apart(server) -> None:
    engine = TransferEngine()
    assert engine.initialize_ext(NAME, server.url.removeprefix("http://"), "", "", "http") == 0
    assert KEY in server.entries


def test_neither_a_living_holder_nor_a_paused_one_is_succeeded(server, near, spawn, caplog) -> None:
    far = holder(spawn, server)
    assert initialize(server.url) == -1 and f"has the name {NAME}" in caplog.text
    far.process.freeze()
    assert initialize(server.url) == -1 and f"DELETE the key {KEY}" in caplog.text
    far.process.thaw()
    assert near.write(far) == 0


def test_a_holder_that_refuses_our_key_is_not_succeeded(
    server, near, spawn, monkeypatch, tmp_path, caplog
) -> None:
    far = holder(spawn, server)
    entry = server.entries[KEY]
    ClusterKey.generate().save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    assert initialize(server.url) == -1 and f"DELETE the key {KEY}" in caplog.text
    assert "cluster key" in caplog.text
    assert server.entries[KEY] == entry and near.write(far) == 0


def test_a_dead_holder_is_succeeded_and_its_addresses_are_refused(server, near, spawn) -> None:
    old = holder(spawn, server)
    assert near.write(old) == 0
    old.process.kill()
    new = holder(spawn, server)
    assert near.write(new) == -1 and new.read(0, PAGE) == bytes(PAGE)
    assert near.engine.send_probe(NAME) == near.write(new) == 0


def test_of_two_that_claim_a_name_at_once_the_second_fails(server, caplog) -> None:
    server.before_put = lambda: server.entries.setdefault(KEY, b"the first's")
    assert initialize(server.url) == -1 and "has just taken" in caplog.text
    assert server.entries == {KEY: b"the first's"}


def test_known_peers_need_no_server_and_return_to_one_that_restarts(server, near, spawn) -> None:
    far = holder(spawn, server)
    assert near.write(far) == 0
    with server.lock:
        server.is_failing = True
        entries, server.entries = server.entries, {}
    far.unregister()
    assert near.engine.send_probe(NAME) == near.write(far.register(), PAGE) == 0
    server.is_failing = False
    eventually(lambda: server.entries == entries)


@pytest.mark.parametrize("hangs", [False, True])
def test_known_peers_need_no_server_when_their_leases_have_run_out(
    server, near, spawn, hangs
) -> None:
    far = holder(spawn, server)
    assert near.write(far) == 0
    with server.lock if hangs else contextlib.nullcontext():
        server.is_failing = True
        time.sleep(HTTP_LEASE_S)
        assert near.write(far, PAGE) == near.engine.send_probe(NAME) == 0
    assert far.read(PAGE, PAGE) == near.read(PAGE, PAGE)


@pytest.fixture
def cut_off(server: Server, near: Near, spawn: Any) -> Iterator[tuple[Far, Relay]]:
    """A holder that `near` knows, and its way to the server, which has just closed."""
    with Relay(f"127.0.0.1:{server.server_port}") as relay:
        far = Far(spawn, NAME, f"http://{relay.address}/metadata", kind=Patient).register()
        far.name = NAME
        assert near.write(far) == 0
        relay.refuse()
        time.sleep(HTTP_LEASE_S)
        yield far, relay


def test_a_holder_that_is_cut_off_gets_writes_while_the_server_names_it(near, cut_off) -> None:
    far, _ = cut_off
    assert near.write(far, PAGE) == 0 and far.read(PAGE, PAGE) == near.read(PAGE, PAGE)


def test_a_write_waits_for_a_holder_to_write_its_entry_again(
    server, near, cut_off, monkeypatch
) -> None:
    far, relay = cut_off
    monkeypatch.setattr(_batches, "_PROMPT_S", 0)
    del server.entries[KEY]
    write = near.submit(far, PAGE)
    time.sleep(HTTP_LEASE_S)  # For it to land, if it is going to.
    assert far.read(PAGE, PAGE) == bytes(PAGE)
    relay.refuse(False)
    assert near.status(write) == 0 and far.read(PAGE, PAGE) == near.read(PAGE, PAGE)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_sender_asks_the_server_who_has_succeeded_an_unsure_holder(
    server, near, spawn, cut_off, is_killed, caplog
) -> None:
    old, _ = cut_off
    del server.entries[KEY]
    new = Far(spawn, NAME, server.url, kind=Patient).register()
    if is_killed:
        new.process.kill()
    assert near.write(old, PAGE) == -1 and "cannot reach the metadata server" not in caplog.text
    server.is_failing = True  # The sender remembers.
    time.sleep(HTTP_LEASE_S)
    assert near.write(old, PAGE) == -1 and old.read(PAGE, PAGE) == bytes(PAGE)


@pytest.mark.xfail(strict=True, reason="neither end can learn of the successor")
def test_a_replaced_holder_gets_no_write_from_a_sender_that_is_cut_off_too(
    server, near, spawn, cut_off
) -> None:
    old, _ = cut_off
    del server.entries[KEY]
    Far(spawn, NAME, server.url, kind=Patient).register()
    server.is_failing = True
    near.write(old, PAGE)
    assert old.read(PAGE, PAGE) == bytes(PAGE)


def test_a_holder_that_is_cut_off_from_the_server_gets_no_write_once_it_has_a_successor(
    server, spawn, monkeypatch, caplog
) -> None:
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", "2")
    near = Near("127.0.0.2", server.url)
    with Relay(f"127.0.0.1:{server.server_port}") as relay:
        old = Far(spawn, NAME, f"http://{relay.address}/metadata", kind=Patient).register()
        old.name = NAME
        eventually(lambda: near.write(old) == 0)
        relay.refuse()
        del server.entries[KEY]
        Patient(NAME, server.url)
        assert near.write(old, PAGE) == -1 and "cannot reach the metadata server" in caplog.text
        assert old.read(PAGE, PAGE) == bytes(PAGE)


def test_a_claim_fails_if_the_server_lets_a_later_writer_win(server, caplog) -> None:
    server.after_put = lambda: server.entries.update({KEY: b"the second's"})
    assert initialize(server.url) == -1 and "has just taken" in caplog.text
    assert server.entries == {KEY: b"the second's"}


@pytest.mark.parametrize("kind", ["http", "etcd"])
def test_clusters_that_share_a_server_have_names_of_their_own(kind, request, monkeypatch) -> None:
    url = request.getfixturevalue("server").url if kind == "http" else None
    url = url or request.getfixturevalue("etcd")
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", str(int(PATIENCE_S)))
    holders = []
    for cluster in "green", "", "blue", "green/sea":
        monkeypatch.setenv("MC_METADATA_CLUSTER_ID", cluster)
        holders.append(peer := Worker(NAME, url))
        peer.name = NAME
        assert peer.engine.register_memory(peer.base, SIZE) == 0
    monkeypatch.setenv("MC_METADATA_CLUSTER_ID", "green/")
    near = Near("127.0.0.2", url)
    assert near.engine.get_first_buffer_address(NAME) == holders[0].base
    assert near.write(holders[0]) == 0
    assert [each.pool.any() for each in holders] == [True, False, False, False]


def test_a_holder_whose_entry_is_replaced_sends_its_senders_on(server, near, spawn) -> None:
    old = holder(spawn, server)
    assert near.write(old) == 0
    old.process.freeze()
    del server.entries[KEY]  # As by an operator who takes it for dead.
    new = holder(spawn, server)
    old.process.thaw()
    eventually(lambda: near.write(old) == -1)
    assert near.engine.send_probe(NAME) == near.write(new, PAGE) == 0
    assert new.read(PAGE, PAGE) == near.read(PAGE, PAGE) and old.read(PAGE, PAGE) == bytes(PAGE)


def test_a_server_that_cannot_be_used_is_named_with_the_cause(server, monkeypatch, caplog) -> None:
    assert initialize(server.url + "s") == -1 and "usually /metadata" in caplog.text
    server.token = "secret"
    assert initialize(server.url) == -1 and "set MC_METADATA_HTTP_TOKEN" in caplog.text
    monkeypatch.setenv("MC_METADATA_HTTP_TOKEN", "secret\r\n")
    assert initialize(server.url) == -1 and "line break" in caplog.text
    monkeypatch.setenv("MC_METADATA_HTTP_TOKEN", "secret")
    assert initialize(server.url) == 0
    for value, cause in ((b"[1]", "not that of an engine"), (bytes(1 << 20), "cannot use")):
        caplog.clear()
        server.entries[KEY] = value
        assert initialize(server.url) == -1 and cause in caplog.text
    with server.lock:  # So it does not answer.
        assert initialize(server.url) == -1 and "Timeout" in caplog.text
    assert "secret" not in caplog.text
