"""Direct lanes from Python, NIXL and Mooncake, and `stile qualify`. ./dev rdma runs this."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from commands_test import RAILS, dropping, run

import stile
from stile.mooncake import TransferEngine
from stile.nixl import nixl_agent

SIZE = 256 << 10
QUALIFY = "build/stile qualify --block-kib 64 --seconds 0 -c"


def write_config(folder: Path, side: int) -> Path:
    """Both sides are on one host, whose mover would come first."""
    if not (folder / "key").exists():
        stile.ClusterKey.generate().save(folder / "key")
    text = f"key_file = '{folder}/key'\nmovers = false\n"
    for rail in RAILS:
        text += f"[[lane]]\nlisten = '%{'ab'[side]}{rail}:0'\nrdma = 'auto,direct'\n"
    (folder / f"{side}.toml").write_text(text)
    return folder / f"{side}.toml"


def repeat_until_read(step: Callable[[int], None], *readers: stile.Node) -> None:
    """Until the cards of each have read, and straight into place."""
    deadline = time.monotonic() + 60
    for number in range(1, 1 << 30):
        step(number % 251 + 1)
        cards = [[port.rdma for port in node.snapshot().ports if port.rdma] for node in readers]
        assert not any(card.copied_bytes for own in cards for card in own)
        if all(any(card.received_bytes for card in own) for own in cards):
            return
        assert time.monotonic() < deadline


def test_a_push_from_an_exposed_buffer_is_read_by_the_card(tmp_path: Path) -> None:
    configs = [stile.Config.load(write_config(tmp_path, side)) for side in (0, 1)]
    source, memory = np.zeros(SIZE, np.uint8), np.zeros(SIZE, np.uint8)
    with stile.Node(configs[0]) as origin, stile.Node(configs[1]) as target:
        region = target.register(memory)
        origin.expose(source, readable=True)

        def push(value: int) -> None:
            source[:] = value
            origin.push(target.address, [(source, region.handle.at(0))]).wait(60)
            assert (memory == value).all()

        repeat_until_read(push, target)


def test_mooncake_needs_only_the_setting(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    engines, pools = [TransferEngine(), TransferEngine()], np.zeros((2, SIZE), np.uint8)
    for side, engine in enumerate(engines):
        monkeypatch.setenv("STILE_CONFIG", str(write_config(tmp_path, side)))
        assert engine.initialize(f"198.18.0.{side + 1}", "P2PHANDSHAKE", "rdma", "") == 0
        assert engine.register_memory(pools[side].ctypes.data, SIZE) == 0
    arguments = (
        f"198.18.0.2:{engines[1].get_rpc_port()}",
        pools[0].ctypes.data,
        pools[1].ctypes.data,
        SIZE,
    )

    def go_round(value: int) -> None:
        pools[0] = value
        assert engines[0].transfer_sync_write(*arguments) == 0
        pools[0] = 0
        assert engines[0].transfer_sync_read(*arguments) == 0
        assert (pools == value).all()

    repeat_until_read(go_round, *(engine._running().node for engine in engines))


def test_nixl_needs_only_the_setting(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    agents, pools = [], np.zeros((2, SIZE), np.uint8)
    for side, pool in enumerate(pools):
        monkeypatch.setenv("STILE_CONFIG", str(write_config(tmp_path, side)))
        agents.append(nixl_agent(f"agent{side}"))
        agents[side].register_memory([(pool.ctypes.data, SIZE, 0, "")], "DRAM")
    near = agents[0]
    peer = near.add_remote_agent(agents[1].get_agent_metadata())
    lists = [near.get_xfer_descs([(pool.ctypes.data, SIZE, 0)], "DRAM") for pool in pools]

    def go_round(value: int) -> None:
        for operation, before in (("WRITE", value), ("READ", 0)):
            pools[0] = before
            handle = near.initialize_xfer(operation, *lists, peer)
            state = near.transfer(handle)
            while state == "PROC":
                time.sleep(0.001)
                state = near.check_xfer_state(handle)
            assert state == "DONE"
            near.release_xfer_handle(handle)
        assert (pools == value).all()

    repeat_until_read(go_round, *(agent.node for agent in agents))


def qualify(folder: Path, status: int) -> str:
    """From side a, with side b as the server. Gives what both have printed."""
    serve = f"{QUALIFY} {write_config(folder, 1)} --serve"
    with subprocess.Popen(serve.split(), text=True, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            peer = server.stdout.readline().split()[-1]
            report = run(f"{QUALIFY} {write_config(folder, 0)} {peer}", status)
        finally:
            server.terminate()
        return report + server.stdout.read()


def test_soft_roce_qualifies_across_its_switches(tmp_path: Path) -> None:
    print(report := qualify(tmp_path, status=0))
    assert "rxe_a0:1, rxe_a1:1, rxe_a2:1" in report and report.count("GB/s") == 6
    assert "its CPU copied 0 bytes" in report


def test_soft_roce_qualifies_by_itself(tmp_path: Path) -> None:
    assert "no switch is crossed" in run(f"{QUALIFY} {write_config(tmp_path, 0)}")


def test_cards_do_not_qualify_for_reads_if_one_rail_passes_none(tmp_path: Path) -> None:
    with dropping("ip daddr 198.18.1.0/24"):
        assert "lane 1 read nothing" in qualify(tmp_path, status=1)


def test_a_gpu_that_no_card_reaches_is_refused(tmp_path: Path) -> None:
    command = f"env LD_LIBRARY_PATH=build/tests/cuda/13 {QUALIFY} {write_config(tmp_path, 0)}"
    assert "needs dma-buf or nvidia-peermem" in run(f"{command} --gpu 0", status=1)
