"""`stile ping --bandwidth`, between two network namespaces that a switch joins by three links."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import stile
from support import PATIENCE_S

COMMAND = str(Path(stile.__file__).parents[2] / "stile")
LANES = range(3)
SHAPE = "tc qdisc replace dev {} root tbf rate {}mbit burst 64k latency 5ms"
DROP = "nft 'add table bridge t; add chain bridge t c {{ type filter hook forward priority 0; }}; "
DROP += "add rule bridge t c oifname {} numgen inc mod 50 == 0 drop'"

# Each breaks lane 1. The switch's ports are near1 and far1.
FAULTS = {
    "slow out": (SHAPE.format("far1", 40), r"slow: \d+% of the best lane's rate to the peer"),
    "slow in": (SHAPE.format("near1", 40), r"slow: \d+% of the best lane's rate from the peer"),
    "lossy out": (DROP.format("far1"), r"lossy: \d+ of \d+ packets to the peer"),
    "lossy in": (DROP.format("near1"), r"lossy: \d+ of \d+ packets from the peer"),
    "switch's MTU": ("ip link set far1 mtu 1500", "wrong MTU: .* do not pass"),
    "peer's MTU": ("ip -n far link set eth1 mtu 1500", "wrong MTU: packets carry 14"),
    "own MTU": ("ip -n near link set eth1 mtu 1500", "wrong MTU: packets carry 14"),
}


def shell(line: str) -> None:
    subprocess.run(["sh", "-ec", line], check=True)


@pytest.fixture
def ping(isolated: bool, tmp_path: Path) -> Iterator[list[str]]:
    """The command, for a peer that is running. It is empty outside the namespace."""
    if not isolated:
        yield []
        return
    shell("mount -t tmpfs none /run; ip netns add near; ip netns add far")
    for lane in LANES:
        shell(f"ip link add switch{lane} up mtu 9000 type bridge")
        for number, host in enumerate(("near", "far"), 1):
            port, card = f"{host}{lane}", f"eth{lane}"
            shell(f"ip link add {port} mtu 9000 type veth peer name {card} mtu 9000 netns {host}")
            shell(f"ip link set {port} master switch{lane} up; {SHAPE.format(port, 400)}")
            shell(f"ip -n {host} addr add 10.9.{lane}.{number}/24 dev {card}")
            shell(f"ip -n {host} link set {card} up; ip -n {host} link set lo up")
    stile.ClusterKey.generate().save(tmp_path / "key")
    lanes = "".join(f'[[lane]]\nlisten = "%eth{lane}:7000"\n' for lane in LANES)
    (config := tmp_path / "stile.toml").write_text(f'key_file = "key"\n{lanes}')
    for host in "near", "far":  # A carrier is reported up to a second late.
        shell(f"while ip -n {host} link show up | grep -q 'state DOWN'; do sleep 0.05; done")
    files = ["--region-file", f"{tmp_path}/region", "--control-socket", f"{tmp_path}/control"]
    agent = ["ip", "netns", "exec", "far", COMMAND, "agent", "-c", str(config), *files]
    with subprocess.Popen(agent, stdout=subprocess.PIPE) as peer:
        try:
            assert peer.stdout and peer.stdout.readline().startswith(b"address=")
            near = ["ip", "netns", "exec", "near", COMMAND]
            yield [*near, "ping", "--bandwidth", "-c", str(config), "10.9.0.2:7000"]
        finally:
            peer.terminate()


def run(command: list[str]) -> tuple[int, list[str], str]:
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    print(done.stdout, done.stderr)
    verdicts = re.findall(r"(?m)^lane \d +\S+ +fabric +(\w+)", done.stdout)
    return done.returncode, verdicts, done.stdout


def test_sound_links_pass_and_their_own_rate_is_measured(ping: list[str]) -> None:
    if not ping:
        return
    code, verdicts, text = run([*ping, "--min-rate", "20"])
    assert (code, verdicts) == (0, ["ok"] * 3)
    # Both ends are on one kernel, where the same-host mover would be many times as fast.
    assert [float(rate) < 65 for rate in re.findall(r"([\d.]+) MB/s", text)] == [True] * 6
    assert run([*ping, "--min-rate", "400"])[:2] == (1, ["faulty"] * 3)


def test_a_shallow_queue_does_not_make_a_link_read_fast(ping: list[str]) -> None:
    if not ping:
        return
    for port in [f"{host}{lane}" for host in ("near", "far") for lane in LANES]:
        shell(f"tc qdisc replace dev {port} root tbf rate 200mbit burst 16k latency 1ms")
    rates = [float(rate) for rate in re.findall(r"([\d.]+) MB/s", run(ping)[2])]
    assert rates and max(rates) < 31


def test_it_ends_on_links_that_are_faster_than_its_window() -> None:
    with stile.Node(stile.Config(lanes=[stile.Lane("127.0.0.1:0")])) as peer:
        text = run([COMMAND, "ping", "--bandwidth", peer.address.lanes[0]])[2]
    assert re.search(r"out [\d.]+ MB/s.* in [\d.]+ MB/s", text)


@pytest.mark.parametrize("fault", FAULTS)
def test_it_finds_the_faulty_link(ping: list[str], fault: str) -> None:
    if not ping:
        return
    cause, finding = FAULTS[fault]
    shell(cause)
    code, verdicts, text = run(ping)
    assert (code, verdicts) == (1, ["ok", "faulty", "ok"])
    assert re.search(finding, text)
