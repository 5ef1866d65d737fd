"""The commands and the Python package on the guest's rails. ./dev rdma runs this."""

import contextlib
import json
import re
import subprocess
import threading
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import stile

RAILS = range(3)
REPLAY = "build/stile-bench replay tests/rdma/trace.csv --fabric rdma"
HANDOFFS = 151
FAULTS_HEADER = "at_us,action,node,peer,lane,duration_us\n"

assert Path("/run/stile-guest").exists(), "these change the network: run them by ./dev rdma"


def run(command: str, status: int = 0) -> str:
    done = subprocess.run(command.split(), text=True, capture_output=True)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


@contextlib.contextmanager
def changed(make: str, undo: str, rails: range | list[int]) -> Iterator[None]:
    with contextlib.ExitStack() as changes:
        for rail in rails:
            run(make.format(rail))
            changes.callback(run, undo.format(rail))
        yield


@contextlib.contextmanager
def dropping(packets: str) -> Iterator[None]:
    """Of those that RoCE sends."""
    with changed("nft add table roce", "nft delete table roce", [0]):
        run("nft add chain roce out { type filter hook output priority 0 ; }")
        run(f"nft add rule roce out udp dport 4791 {packets} drop")
        yield


def replay(folder: Path, flags: str, faults: Callable[[threading.Event], None]) -> dict[str, Any]:
    """`faults` runs beside it, and is told when it is over."""
    over = threading.Event()
    with ThreadPoolExecutor() as pool:
        dealing = pool.submit(faults, over)
        try:
            print(run(f"{REPLAY} {flags} --json {folder}/report"))
        finally:
            over.set()
        dealing.result()
    report: dict[str, Any] = json.loads((folder / "report").read_text())
    assert report["handoffs"]["done"] == HANDOFFS
    assert not any(report["wrong"].values())
    return report


def test_a_replay_with_injected_faults_goes_by_rdma(tmp_path: Path) -> None:
    report = replay(tmp_path, "--faults tests/rdma/faults.csv", lambda over: None)
    assert report["faults_applied"] == 12 and report["lanes_replaced"] > 0
    assert sum(report["rdma_bytes"]) > report["wire"]["payload_bytes"] / 2


def test_a_replay_outlasts_the_loss_of_each_cable_and_of_all_three(tmp_path: Path) -> None:
    def pull_cables(over: threading.Event) -> None:
        while not over.is_set():
            for rails in ([0], [1], [2], RAILS):
                over.wait(1.5)
                with changed("ip link set to_a{} down", "ip link set to_a{} up", rails):
                    over.wait(len(rails))

    report = replay(tmp_path, "", pull_cables)
    assert report["lanes_replaced"] > 0


def test_a_replay_is_not_harmed_by_packets_that_outlast_their_slots(tmp_path: Path) -> None:
    """A ring of two slots is reused within a train. A queue pair retries for longer than this."""

    def hold_packets(over: threading.Event) -> None:
        netem = "tc qdisc replace dev a{} root netem limit 100000 delay "
        with changed(netem + "0", "tc qdisc del dev a{} root", RAILS):
            while not over.is_set():
                for rails in ([0], [1], [2], RAILS):
                    over.wait(2)
                    with changed(netem + "1200ms", netem + "0", rails):
                        over.wait(0.7)

    report = replay(tmp_path, "--ring-mib 1", hold_packets)
    assert report["wire"]["reissued_bytes"] > 0


def test_cards_do_not_qualify_if_a_rail_passes_only_small_packets() -> None:
    with dropping("ip daddr 198.18.1.0/24 ip length > 1500"):
        assert "lane 1 carried next to nothing by RDMA" in run(REPLAY, status=1)


def test_cards_do_not_qualify_on_a_trace_too_short_to_meet_the_bad_rail(tmp_path: Path) -> None:
    trace = tmp_path / "trace.csv"
    trace.write_text("at_us,src,dst,blocks,block_bytes,piece_bytes\n0,1,0,1,512,512\n")
    command = f"build/stile-bench replay {trace} --fabric rdma"
    run(command)
    with dropping("ip daddr 198.18.2.1 ip length > 1500"):
        assert "lane 2 carried next to nothing by RDMA from node 1" in run(command, status=1)


def test_cards_qualify_though_one_pair_leaves_a_sound_lane_out(tmp_path: Path) -> None:
    (tmp_path / "faults").write_text(FAULTS_HEADER + "0,kill,1,0,0,60000000\n")
    replay(tmp_path, f"--faults {tmp_path}/faults", lambda over: None)


def test_cards_do_not_qualify_if_every_pair_leaves_a_lane_out(tmp_path: Path) -> None:
    kills = "".join(f"0,kill,{node},*,2,60000000\n" for node in range(4))
    (tmp_path / "faults").write_text(FAULTS_HEADER + kills)
    output = run(f"{REPLAY} --faults {tmp_path}/faults", status=1)
    assert "lane 2 carried next to nothing by RDMA" in output


def test_a_pair_sends_in_the_traffic_class_that_it_is_given() -> None:
    pair = "build/stile-bench pair --fabric rdma --ring-mib 8 --check full --seconds 2"
    with dropping("ip dscp != 26"):
        assert "under half of the payload" in run(pair, status=1)
        run(f"{pair} --rdma auto,tc=104")


def write_config(folder: Path, side: int, settings: str) -> Path:
    text = f"key_file = '{folder}/key'\n{settings}\n"
    for rail in RAILS:
        text += f"[[lane]]\nlisten = '%{'ab'[side]}{rail}:700{side}'\nrdma = 'auto'\n"
    text += f"[[lane]]\nlisten = '127.0.0.4:700{side}'\nfallback = true\n"
    (folder / f"{side}.toml").write_text(text)
    return folder / f"{side}.toml"


@contextlib.contextmanager
def agent(folder: Path, settings: str = "") -> Iterator[str]:
    """On side b. Gives its address."""
    run(f"build/stile keygen {folder}/key")
    command = f"""build/stile agent --config {write_config(folder, 1, settings)}
        --region-file {folder}/region --region-size 1MiB --control-socket {folder}/control
        --metrics 127.0.0.1:9100"""
    with (
        open(folder / "log", "w") as log,
        subprocess.Popen(command.split(), text=True, stdout=subprocess.PIPE, stderr=log) as process,
    ):
        try:
            assert process.stdout
            line = process.stdout.readline()
            assert line.startswith("address="), (folder / "log").read_text()
            yield line.strip().removeprefix("address=")
        finally:
            process.terminate()


def test_every_tool_says_which_lanes_have_rdma(tmp_path: Path) -> None:
    with agent(tmp_path) as address:
        ping = run(f"build/stile ping {address} --config {write_config(tmp_path, 0, '')}")
        status = run(f"build/stile status --control-socket {tmp_path}/control")
        top = run(f"build/stile top --count 1 --control-socket {tmp_path}/control")
        metrics = urllib.request.urlopen("http://127.0.0.1:9100/metrics").read().decode()
    log = (tmp_path / "log").read_text()
    print(ping, status, top, log, sep="\n")
    assert ping.count("by RDMA") == len(re.findall(r"\brdma\b", top)) == len(RAILS)
    for rail in RAILS:
        assert f"RDMA on rxe_b{rail}:1" in status
        assert f"lane {rail} has RDMA rxe_b{rail}:1" in log
        assert re.search(rf'stile_rdma_received_bytes_total{{.*lane="{rail}".*}} [1-9]', metrics)


def test_a_python_snapshot_has_the_rdma_of_each_lane_that_has_it() -> None:
    lanes = [stile.Lane("%a0:0", rdma="auto"), stile.Lane("127.0.0.1:0", fallback=True)]
    config = stile.Config(lanes=lanes, key=stile.ClusterKey.generate())
    with stile.Node(config) as origin, stile.Node(config) as target:
        region = target.register(bytearray(1 << 20))
        origin.push(target.address, [(bytes(1 << 20), region.handle.at(0))]).wait(60)
        port, fallback = target.snapshot().ports
        assert port.rdma.device == "rxe_a0:1"
        assert port.rdma.connections > 0 and port.rdma.failed_setups == 0
        assert fallback.rdma is None
