"""The port in a Mooncake engine's name."""

import os

import pytest
from engines import Worker
from stile import Config
from stile.mooncake import TransferEngine
from stile.mooncake._running import TUNING
from support import private_host


def port_of_a_new_engine(host="127.0.0.1"):
    engine = TransferEngine()
    assert engine.initialize(host, "P2PHANDSHAKE", "", "") == 0
    return engine.get_rpc_port() % 100_000


@pytest.fixture
def record(tmp_path, monkeypatch):
    monkeypatch.setitem(TUNING, "ports_file", str(tmp_path / "ports"))
    return tmp_path / "ports"


@pytest.fixture
def cards(tmp_path, monkeypatch):
    """Gives engines two lanes on each of two hosts, and returns those."""

    def configure(ports="", first=0, second=0):
        hosts = private_host(), private_host()
        sockets = zip(2 * hosts, (first, second, 0, 0))
        lanes = "".join(f'[[lane]]\nlisten = "{host}:{port}"\n' for host, port in sockets)
        (tmp_path / "toml").write_text(f'ports = "{ports}"\n' * bool(ports) + lanes)
        monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "toml"))
        return hosts

    return configure


def test_a_chosen_port_is_not_that_of_a_recent_engine(isolated, record):
    if not isolated:
        return
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as ports:
        ports.write("40000 40399")
    assert len({port_of_a_new_engine() for _ in range(60)}) == 60


def test_an_engine_starts_though_the_record_of_ports_is_not_its_own(record, tmp_path):
    (tmp_path / "other").touch()
    for plant in (record.symlink_to, record.hardlink_to, lambda _: os.mkfifo(record)):
        plant(tmp_path / "other")
        assert port_of_a_new_engine() > 0
        record.unlink()
    assert not (tmp_path / "other").read_bytes()


def test_stile_host_leaves_the_given_port_alone_if_that_is_free(monkeypatch):
    monkeypatch.setenv("STILE_HOST", host := private_host())
    first = Worker(f"{host}:7000")
    assert first.name == f"{host}:7000"
    assert port_of_a_new_engine(f"{host}:7000") != 7000


@pytest.mark.parametrize("ports", ["", "21100-21163"])
def test_an_engine_that_is_given_a_wildcard_is_reached_by_each_card(near, cards, ports):
    hosts = cards(ports)
    for worker in [Worker("0.0.0.0"), Worker("0.0.0.0")]:
        port = worker.engine.get_rpc_port()
        assert [near.engine.send_probe(f"{host}:{port}") for host in hosts] == [0, 0]


def test_a_settings_files_lanes_count_though_they_are_the_defaults(isolated, tmp_path, monkeypatch):
    if not isolated:
        return
    lanes = "".join(f'[[lane]]\nlisten = "127.0.0.{host}:0"\n' for host in range(1, 5))
    (tmp_path / "toml").write_text(lanes + "fallback = true\n")
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "toml"))
    assert Config.from_environment().lanes == Config().lanes
    assert port_of_a_new_engine("127.0.0.1:7000") == 7000


def test_it_says_so_if_its_settings_do_not_allow_that(cards, caplog):
    _, second = cards(first=7000, second=7001)
    assert port_of_a_new_engine("0.0.0.0") == 7000
    assert f"no lane at {second} has port 7000" in caplog.text
