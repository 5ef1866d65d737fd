"""The variables that let an operator watch an engine that nobody has edited."""

import os
import socket
import subprocess
import urllib.request
from pathlib import Path

import pytest
import stile
from stile.mooncake import TransferEngine
from stile.nixl import nixl_agent
from support import PATIENCE_S, private_host, run_program

COMMAND = Path(stile.__file__).parents[2] / "stile"


def initialize(engine: TransferEngine) -> int:
    return engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")


def scrape(host: str, port: int) -> bytes:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{host}:{port}/metrics", timeout=PATIENCE_S) as answer:
        return bytes(answer.read())


def test_eight_ranks_share_one_setting(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    host = private_host()
    monkeypatch.setenv("STILE_CONTROL_DIR", str(tmp_path))
    monkeypatch.setenv("STILE_METRICS", f"{host}:21464-21471")
    agents = [nixl_agent(f"rank {rank}") for rank in range(7)]
    engine = TransferEngine()
    assert initialize(engine) == 0

    sockets = list(tmp_path.glob(f"{os.getpid()}-*.sock"))
    shown = [subprocess.check_output([COMMAND, "status", "-s", at], text=True) for at in sockets]
    addresses = {status.split()[1] for status in shown}
    assert len(addresses) == 8 and addresses > {str(agent.node.address) for agent in agents}
    assert all(b"stile_operations_total" in scrape(host, port) for port in range(21464, 21472))

    with pytest.raises(Exception, match="STILE_METRICS.*needs a port in that range"):
        nixl_agent("a ninth")
    agents[3].close()
    agents[3] = nixl_agent("its successor")

    del engine
    for agent in agents:
        agent.close()
    assert not list(tmp_path.iterdir())
    for port in range(21464, 21472):
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((host, port))


@pytest.mark.parametrize(
    "name, value",
    [
        ("STILE_LOG_LEVEL", "loud"),
        ("STILE_CONTROL_DIR", "/dev/null/absent"),
        *(("STILE_METRICS", bad) for bad in ("0", "9-8", "65536", "127.0.0.1", "127.0.0.1:", ":9")),
    ],
)
def test_a_bad_setting_is_refused_by_name(
    name: str, value: str, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    monkeypatch.setenv(name, value)
    with pytest.raises(Exception, match=name):
        nixl_agent("rank")
    engine = TransferEngine()
    assert initialize(engine) == -1 and name in caplog.text
    monkeypatch.setenv(name, "")
    assert initialize(engine) == 0


@pytest.mark.parametrize(
    "level, start, is_logged",
    [("", "agent", True), ("off", "agent", False), ("", "engine", False), ("info", "engine", True)],
)
def test_the_log_level_overrides_each_layers_own(
    level: str, start: str, is_logged: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    lanes = "".join(f"[[lane]]\nlisten = '{host}:0'\n" for host in ("127.0.0.1", "%absent0"))
    (tmp_path / "stile.toml").write_text("insecure = true\n" + lanes)
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "stile.toml"))
    monkeypatch.setenv("STILE_LOG_LEVEL", level)
    program = f"""
        import stile.mooncake, stile.nixl
        if {start == "agent"}:
            stile.nixl.nixl_agent("rank").close()
        else:
            engine = stile.mooncake.TransferEngine()
            assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
    """
    run_program(program, stderr="(?s).*lane 1: port_down.*" if is_logged else "")
