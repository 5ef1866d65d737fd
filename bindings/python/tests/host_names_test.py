"""Host names, wildcards and IPv6 as clusters have them, in namespaces of the test's own."""

import socket
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
import stile
from engines import PAGE, Near
from stile import _core
from stile.mooncake import TransferEngine
from support import eventually, ip


def located(name, own_host="127.0.0.1"):
    """The lanes by which a new engine reaches that one."""
    asker = Near(own_host)
    assert asker.engine.send_probe(name) == 0
    (address,) = {endpoint.peer for endpoint in asker.node.snapshot().endpoints}
    return address


@pytest.mark.parametrize("host", ["127.0.0.8", "127.0.0.9", "127.0.0.1"])
def test_an_engines_port_is_that_of_its_lane_on_the_host_that_it_was_given(
    near, tmp_path, monkeypatch, host
):
    lanes = (f'[[lane]]\nlisten = "127.0.0.{each}:0"\n' for each in (8, 9, 1))
    (tmp_path / "stile.toml").write_text("".join(lanes) + "fallback = true")
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "stile.toml"))
    peer = Near(host)
    peer.pool[:PAGE] = 0
    assert near.write(peer) == 0 and peer.read(0, PAGE) == near.read(0, PAGE)
    assert located(peer.name) == peer.node.address


@pytest.mark.parametrize("host, warns", [("127.0.0.9", True), ("127.0.0.8", False), ("::", False)])
def test_an_engine_warns_if_it_has_no_lane_on_that_host(monkeypatch, caplog, host, warns):
    monkeypatch.setenv("STILE_HOST", "127.0.0.8")
    assert TransferEngine().initialize(host, "P2PHANDSHAKE", "rdma", "") == 0
    assert ("no lane is at" in caplog.text) == warns


def test_the_environment_gives_a_node_its_key_and_its_host(tmp_path, monkeypatch):
    def first_lane(*host):
        return stile.Config.from_environment(*host).lanes[0].listen

    assert stile.Config.from_environment() == stile.Config()
    assert first_lane("127.0.0.7:70") == "127.0.0.7:70"
    assert first_lane("0.0.0.0") == "127.0.0.1:0"
    (key := stile.ClusterKey.generate()).save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    assert (stile.Config.from_environment().key, first_lane("0.0.0.0")) == (key, "0.0.0.0:0")
    monkeypatch.setenv("STILE_HOST", "127.0.0.8")
    assert first_lane("127.0.0.7:70") == "127.0.0.8:0"
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "stile.toml"))
    with pytest.raises(stile.Error, match="STILE_CONFIG"):
        first_lane()
    (tmp_path / "stile.toml").write_text('[[lane]]\nlisten = "127.0.0.9:0"')
    assert first_lane("127.0.0.7:70") == "127.0.0.9:0"
    defaults = stile.Config().lanes
    lanes = (f'[[lane]]\nlisten = "{it.listen}"\n' for it in defaults)
    (tmp_path / "stile.toml").write_text("".join(lanes))
    assert first_lane("127.0.0.7:70") == defaults[0].listen


def hosts_of(node):
    return {lane.lstrip("+").rpartition(":")[0] for lane in node.address.lanes}


def assert_that_it_is_reached(near, peer, host):
    peer.name, peer.pool[:PAGE] = f"{host}:{peer.engine.get_rpc_port()}", 0
    assert near.write(peer) == 0
    assert peer.read(0, PAGE) == near.read(0, PAGE)


def test_a_machine_is_reached_by_whatever_it_is_called(isolated, tmp_path, monkeypatch, caplog):
    if not isolated:
        return
    hosts = "127.0.0.1 localhost pod\n127.0.1.1 decode both\nfd00::2 both\n127.0.0.5 private\n"
    for file, text in (("hosts", hosts), ("nsswitch.conf", "hosts: files\n")):
        (tmp_path / file).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / file, f"/etc/{file}"], check=True)
    socket.sethostname("pod")
    ip("link add fabric type veth peer name usual")
    for card, address in (("fabric", "10.8.0.2/24"), ("usual", "10.9.0.2/24")):
        ip(f"link set {card} up")
        ip(f"addr add {address} dev {card}")
    ip("addr add fd00::2/64 dev fabric nodad")
    ip("route add default dev usual")

    for name in ("decode", "0.0.0.0"):  # With no key.
        caplog.clear()
        keyless = Near(name)
        assert all(host.startswith("127.") for host in hosts_of(keyless.node))
        assert "loopback" in caplog.text

    (key := stile.ClusterKey.generate()).save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    for name, host in (
        ("pod", "10.9.0.2"),
        ("decode", "10.9.0.2"),
        ("::", "[fd00::2]"),
        ("both", "[fd00::2]"),
        ("localhost", "127.0.0.1"),
        ("private", "127.0.0.5"),
        ("127.0.1.1", "127.0.1.1"),
    ):
        with stile.Node(stile.Config.on_host(name, key=key)) as node:
            assert hosts_of(node) == {host}
    near = Near("10.8.0.2")
    for name in ("decode", "0.0.0.0", "", "no-such-host:12345", "10.7.0.1"):
        peer = Near(name)
        for host in ("10.9.0.2", "10.8.0.2", "decode", "0.0.0.0"):
            assert_that_it_is_reached(near, peer, host)
    by_fabric = located(f"10.8.0.2:{peer.engine.get_rpc_port()}", "10.8.0.2")
    assert by_fabric.text.count("10.8.0.2") == 4
    assert_that_it_is_reached(Near("fd00::2"), Near("fd00::2:12346"), "fd00::2")
    for members, host in (("127.0.0.1", "127.0.0.1"), ("10.8.0.2;etcd://fd00::2:2379", "10.9.0.2")):
        node, engine, *_ = _core.start_engine("localhost:12345", f"etcd://{members}", "", {})
        lanes = stile.Address(node.address()).lanes
        assert {lane.lstrip("+").rpartition(":")[0] for lane in lanes} == {host}
        engine.close()
        node.close()

    (tmp_path / "open.toml").write_text("insecure = true")
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "open.toml"))
    assert TransferEngine().initialize("10.7.0.1", "P2PHANDSHAKE", "tcp", "") == -1


def test_a_name_with_routes_for_both_families_reaches_an_engine_on_ipv6(
    isolated, tmp_path, monkeypatch
):
    if not isolated:
        return
    hosts = "10.8.0.2 decode\nfd00::2 decode\n"
    for file, text in (("hosts", hosts), ("nsswitch.conf", "hosts: files\n")):
        (tmp_path / file).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / file, f"/etc/{file}"], check=True)
    ip("addr add fd00::2/64 dev lo nodad")
    ip("addr add 10.8.0.2/24 dev lo")
    stile.ClusterKey.generate().save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    peer = Near("[fd00::2]:7000")
    for name in ("[fd00::2]:7000", "decode:7000"):
        assert located(name, "fd00::2") == peer.node.address


def test_a_name_means_an_address_that_has_a_route(isolated, tmp_path):
    if not isolated:
        return
    hosts = "10.8.0.2 decode\nfd00::2 decode\n"
    for file, text in (("hosts", hosts), ("nsswitch.conf", "hosts: files\n")):
        (tmp_path / file).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / file, f"/etc/{file}"], check=True)
    ip("addr add fd00::2/64 dev lo nodad")
    key = stile.ClusterKey.generate()
    with stile.Node(stile.Config.on_host("[fd00::2]:7000", key=key)) as node:
        assert node.resolve("decode:7000") == node.address


def test_a_name_with_routes_for_both_families_means_ipv6_only_if_ipv4_fails(isolated, tmp_path):
    if not isolated:
        return
    hosts = "10.8.0.2 decode\nfd00::2 decode\n"
    for file, text in (("hosts", hosts), ("nsswitch.conf", "hosts: files\n")):
        (tmp_path / file).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / file, f"/etc/{file}"], check=True)
    ip("addr add fd00::2/64 dev lo nodad")
    ip("addr add 10.8.0.2/24 dev lo")
    key = stile.ClusterKey.generate()
    with stile.Node(stile.Config.on_host("[fd00::2]:7000", key=key)) as node:
        assert node.resolve("decode:7000") == node.address
        with stile.Node(stile.Config.on_host("10.8.0.2:7000", key=key)) as on_ipv4:
            assert node.resolve("decode:7000") == on_ipv4.address
        with pytest.raises(stile.PeerFailed, match="10.8.0.2:7100"):
            node.resolve("decode:7100")


def test_so_it_does_for_the_command_that_pings(isolated: bool, tmp_path: Path) -> None:
    if not isolated:
        return
    hosts = "10.8.0.2 decode\nfd00::2 decode\n"
    for file, text in (("hosts", hosts), ("nsswitch.conf", "hosts: files\n")):
        (tmp_path / file).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / file, f"/etc/{file}"], check=True)
    ip("addr add fd00::2/64 dev lo nodad")
    ip("addr add 10.8.0.2/24 dev lo")
    (key := stile.ClusterKey.generate()).save(tmp_path / "key")
    command = Path(stile.__file__).parents[2] / "stile"
    with stile.Node(stile.Config.on_host("[fd00::2]:7000", key=key)):
        subprocess.run([command, "ping", "--key-file", tmp_path / "key", "decode:7000"], check=True)


def test_a_wildcard_advertises_the_default_route_that_has_the_lowest_metric(isolated: bool) -> None:
    if not isolated:
        return
    ip("link add spare type veth peer name usual")
    for card, network, metric in (("spare", 8, 900), ("usual", 9, 110)):
        ip(f"link set {card} up")
        ip(f"addr add 10.{network}.0.2/24 dev {card}")
        ip(f"addr add fd0{network}::2/64 dev {card} nodad")
        for family in (4, 6):
            ip(f"-{family} route add default dev {card} metric {metric}")
    ip("-6 rule add from fd08::2 table 101")
    ip("-6 route add default dev spare table 101 metric 101")
    ip("-6 route add default dev usual table 101 metric 110")
    for card in ("spare", "usual"):
        show = ["ip", "link", "show", card]
        eventually(lambda show=show: b"state UP" in subprocess.check_output(show))
    for wildcard, host in (("0.0.0.0", "10.9.0.2"), ("::", "[fd09::2]")):
        with stile.Node(stile.Config.on_host(wildcard, key=stile.ClusterKey.generate())) as node:
            assert hosts_of(node) == {host}


def test_known_issue_a_wildcard_keeps_the_address_that_it_began_with(isolated: bool) -> None:
    """It passes only if it sees its bug: journal/bugs/wildcard-keeps-a-stale-address.md."""
    if not isolated:
        return
    ip("link add late type veth peer name switch")
    for card in ("late", "switch"):
        ip(f"link set {card} up")
    config = stile.Config.on_host("0.0.0.0", key=stile.ClusterKey.generate())
    witness = replace(stile.Config().lanes[0], listen="%late:0")  # It shows that the node looked.
    with stile.Node(replace(config, lanes=(*config.lanes, witness))) as node:
        ip("addr add 10.9.0.2/24 dev late")
        eventually(lambda: "10.9.0.2" in hosts_of(node))
        assert "127.0.0.1" in hosts_of(node)
